# Failovers that no sender can complete within the bound

The bound is 1 s + 3r, for a round trip of r. This arithmetic is a model's. The checker excuses none of these cases.

## Both gateways fail together

Assume no third connection, no 0-RTT data, and that no packet is sent twice before it is overdue. The fault is at time 0.

| Step | Least time |
| --- | --- |
| A packet that the fault has hit is overdue. It left at -r/2 at the earliest, and up to i later | r/2 + i + m |
| The first flight of a handshake, and its answer | r |
| The client's last flight, with the attachment and an uplink message | r/2 |
| A downlink message | r/2 |
| Each of k lost packets in that sequence | r |

Here i is the interval of the vehicle's packets, and m the margin of a timeout. An idle link has i = 0.6 s, and a feed 0.02 s. With m = 0.1 s:

| Flow | Total | Passes the bound with one loss | With two |
| --- | --- | --- | --- |
| Uplink feed | (2 + k)r + 0.12 s | Never | Above r = 880 ms |
| Sparse downlink | (2.5 + k)r + 0.7 s | Above r = 600 ms | Above r = 200 ms |

So a lossless failover is always possible, and so is an uplink feed's with two losses at 650 ms. Only a sparse downlink flow with losses can be out of reach, and only under those assumptions.
A sender that doubled each handshake packet or probed more often would meet the bound in most of them, at a cost in idle bytes.

## A gateway of a direct service falls silent

This is open, and not impossible. An open flow waits for the verdict, which is designed to outlast a gateway's pause of 1.5 s. A move within the bound would change a flow's source in such a pause.
The first version of this page took that for a broken promise. An independent check, by a model, found that the documented promise on pauses concerns connectors.
It also found that the gateway still sends in `direct_flow_at_uplink_cut`, which no paused one does, so nothing excuses those 4.3 s.

## What remains avoidable

None of the 11 traced failures from seed 1625000000 is a sparse downlink flow on a link of over 200 ms, so the arithmetic excuses none of them. The schedules from 1620000000 are reduced to their feeds.

The traced failures that are left fall into these classes:

| Class | Example |
| --- | --- |
| A gateway restarts without its secret while the other is silent. Its new connection waits for its confirmation, because it serves the application | 1620004378 |
| A gateway answers the comparison and dies before the bytes arrive, so the stall has two detections | 1620021939 |
| A handshake packet is lost, and its timeout is three round trips | 1620010120 |
| A sparse flow waits for further probes before the search starts | 1620016917 |
| A connection is asked to move from a gateway whose uplink is cut. The simulated client closes it, which the checker counts | 1620002623 |
| A standby has restarted without its secret, and is asked only after its slowest link has failed | 1625002942, 1625004624 |
| After an outage, the standby's link answers, but its answer to the stream takes several more round trips | 1625002028, 1625002598 |
| An RTT of over 3 s delays a verdict beyond 20 s | 1620000566 |
