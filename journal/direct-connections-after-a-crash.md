# Direct connections after their gateway's crash

**Problem.** At full size, a vehicle's 73 direct connections had delivered again after 4.9 s for half of the vehicles, against a limit of 2.1 s: the verdict's 2 s and a new stream.

## The trace

Release 0.5, on the main job's links and traffic, with 72 vehicles and two gateways on six cores. The emulator carries no ICMP, so a killed process is silence.

| Seconds after the crash | What has happened |
| --- | --- |
| 0.06 | The first link is overdue |
| 0.27 | The slower modem's link has failed, and the verdict's 2 s begin |
| 2.35 | The verdict resets the clients, which connect again at once. The agent dials |
| 2.56 | After a handshake and one more round trip, the first connection reaches the service |
| 2.76 | The last one does |

The last stage grows with the number of connections for each survivor, and with any lack of CPU time. With 3,700 for each, as at full size, and a saturated load generator, it ended at 4.8 s.
The lab's client and the way of counting add no wait.
