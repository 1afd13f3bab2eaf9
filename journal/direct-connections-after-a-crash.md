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

That stage had two causes. Each `connect()` of a gateway needed one of two permits, which only its busy worker passed on. It opened 3,500 to 5,500 a second.
Vehicles take turns, so all of them finished together, as at full size. The other cause is the lab's: its generator runs 100 agents in one process, and resets and opens all of their connections at once.
With every change below, the saturated case still took 3.3 to 4.0 s while the gateway's queue stayed short, so most of it was the generator's.

## Changes

Each gain is that of the last connection's median, from single runs or three pairs on a shared machine.

| Change | Its own gain |
| --- | --- |
| The other gateway's answers count from the first timeout. They still span 2 s after the silent gateway's last packet | 0.2 s |
| While its gateway is silent and another answers, a direct TCP forward dials that one, and uses it once its service has accepted a probe | 0.19, 0.07 and 0 s; 0.15 to 0.2 s at the 90th percentile. A new connection no longer waits for the verdict |
| The threads that open sockets take the next request themselves | 0.14 to 0.18 s for 2,000 to 3,000 connections. The gateway has then opened 12,000 a second |

| Release builds, 72 agent processes, half of them on the gateway that crashes | Half of the vehicles | 90% | The last |
| --- | --- | --- | --- |
| Release 0.5 | 2.81, 2.97, 2.91 s | 2.85, 2.99, 2.94 s | 2.87, 3.00, 3.39 s |
| With the changes | 2.48, 2.44, 2.45 s | 2.54, 2.50, 2.57 s | 2.58, 2.72, 2.62 s |

The runs alternated, on new seeds. Three of the six were invalid, with generator lags of 11, 16 and 24 ms. With 36 vehicles and two of four gateways killed or cut off, so that some lose their standby too,
90% took 2.40 to 2.51 s instead of 2.70 to 2.80 s. Direct video is on time again from frames of 1.9 s, hardly sooner, since its flow still waits for a handshake after the verdict.

At full size, on hosts that withheld 21% of their CPU time, half took 3.1 s and 90% 3.7 s. The resets alone were spread from 2.3 to 3.4 s there.

## Options not taken

| Option | Why not |
| --- | --- |
| A verdict after less than 2 s | The 0.5 s beyond a pause of 1.5 s is the time in which a gateway must answer its backlog |
| A timer that collects the early answers every 31 ms | The first version. It gained nothing more, and woke the endpoint after each lost packet |
| Change the primary at the suspicion | Each pause would move feeds, uploads and standbys too. Not built |
| Move open UDP flows at the suspicion | Their service would see another source after a pause of 1.5 s. Not built |
| Accept only 8 new streams in each round of a worker | It did not lower the feeds' ages in three pairs, and cost up to 0.08 s |

## Costs

- Each suspicion costs a vehicle with open direct connections one handshake. After a crash, they stay on that connection, beside the new primary's.
- The burst is denser. In the runs above, the median of the other vehicles' worst feed ages during it rose from 40 ms to 70 to 90 ms. All agents shared six cores with the gateway, and that is probably most of it:
  new gateways with old agents gave 40 and 60 ms, and agents outside the generator had 50 ms where those inside had 70. It was not measured on separate machines.
- 12 of 1,500 random schedules with gateway faults failed, against 10 before. Among the first 160 seeds of `feed_backlog_through_both_gateways`, 9 fail with and without the earlier verdict, but not the same ones.

## What remains

The verdict comes at 2.1 s, and the burst takes the rest. A gateway that sends but does not receive still has its verdict after 4.3 s, because it looks like one that validates a new address or has a long queue.
A connection that opens in about the first 0.3 s after a crash, or 0.5 s in `realtime` beside a backup link, goes to the dead gateway and is reset with the others.

**Tests.** `the_verdict_counts_from_the_first_timeout`, `a_pause_that_begins_in_an_outage_keeps_its_margin`, `a_gateway_is_silent_only_while_another_answers`, `new_direct_connection_at_uplink_cut`,
`direct_connections_at_gateway_pause`, `a_burst_is_opened_while_its_requesters_thread_is_busy`.
