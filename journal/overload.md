# Recovering from a gateway's overload

## Problem

With 180,000 connections on three gateways, a reconnect storm saturated one for good (`several-hosts.md`). I expected a
worker that admits more than it can carry. Packet counts for each second of a new run showed something else. A node with 90,000
connections normally receives 32,000 packets a second. After its storm had ended it received 130,000, with idle worker time and no
socket drop. When I stopped its process, the network delivered 260,000. So the vehicles were sending eight times their usual packets,
and the bottleneck was in front of the worker, where no measurement of CPU time or of the socket sees it.

`node_limit` puts a queue that counts packets in front of each simulated node. It reproduced the collapse with 60 vehicles in seconds.
Rescues and their acknowledgments were most of the packets. Once the queue passes 250 ms, each of a vehicle's 75 streams looks stalled.
Rescues pass the congestion window, and a window in bytes would not notice packets of 100 bytes anyway.

## Options

Stalls past the bound in simulation, one seed. *Storm* is `faults_3` with 60 vehicles and 1,700 packets a second at each node, 2.5 times what a
survivor needs. *Pause* is 20 vehicles at half of the limit, counted from 6.5 s after a 1.5 s pause of their node. Both queues hold 1 s.
*Schedules* are the failures among 6,500 random fault schedules of one vehicle, which show the cost of false verdicts.

| Option | Storm | Pause | Schedules |
| --- | --- | --- | --- |
| Neither pacing nor OVERLOAD | 7,551 | 7,920 | 14 |
| Paced handshakes alone | 6,535 | 7,955 | 14 |
| Paced; a link with 3 s of heavy loss limits its small packets | 6,125 | 4,400 | 17 |
| That, and no rescue within the latest RTT | 3,861 | 1,454 | 18 |
| That limit, and no rescue on a link with 100 ms of queue | 176 | 0 | 29 |
| OVERLOAD alone | 1 | 0 | |
| Paced; OVERLOAD only stops rescues | 27 | 0 | |
| **Paced; OVERLOAD also delays retransmissions by 100 ms** | 0 | 0 | |

A single link cannot tell the gateway's queue from its own trouble, in which rescues are what keeps the promise. With 1.5 s of loss
instead of 3 s as the trigger, failing schedules rose from 33 to 70 of 13,000. The gateway can tell, because it sees hundreds of links, and it makes no verdict
with fewer than 12 vehicles. So it says so in a frame. Pacing matters with less room: at 1,300 packets a second and a 150 ms queue, OVERLOAD alone had 404 stalls,
pacing alone 113, and both 4.

I did not build refusal. An Initial packet names no vehicle, so refusing would split vehicles in every storm, and a refused witness
would delay the report of a crash. A waiting handshake costs almost nothing. A vehicle instead dials elsewhere after 5 s of OVERLOAD. With one full node and an
empty one, that took undelivered messages from 9,116 to 0.

## On separate machines

The first two faults of `faults_3` at full size, closer together, one run each. Every run was valid.

| Change, added to those above it | Stalls past the bound | Unexpected closes |
| --- | --- | --- |
| None, in a build without link-time optimization | 278,322 | 809 |
| Paced handshakes, and the limit under heavy loss | 170,502 | 90 |
| OVERLOAD instead of that limit | 1,257 | 0 |
| Timers fire during a backlog | 45 | 0 |
| A tenth of the links suffices during a storm | 0, and 0 in two variants | 0 |

- The second row passed in simulation with a 150 ms queue. A saturated worker's socket holds a second and drops nothing, so a limit that waits for loss did little.
- Timers that wait for the socket had been the earlier fix. They also held back acknowledgments, which made vehicles retransmit.
- The network queued some generators' packets and not others'. A third of the links waited for a second before two thirds did.

The whole scenarios then ran eight times. The manual has the last four.

| Scenario | Outcome | Cause |
| --- | --- | --- |
| `faults_3`, at the third row above | 1,284 stalls | The two later rows |
| `faults_12` | No stall, 117 unexpected closes, invalid | Clocks had drifted 200 ms apart, so closes seemed to precede their drain. Every later run set them first |
| `faults_3` | 2,312 stalls | Vehicles took the emptier node's storm for fullness and moved to the fuller one. Each new connection now takes 200 ms off the 5 s |
| `faults_12` | 117 stalls | Probably one gateway, whose hypervisor took over 4 of its 8 vCPUs |

That machine was also the fuller node of the third run. The last four runs did not use it, so they do not show the gain of the 200 ms alone.

## Other causes that the traces showed

| Cause | Change | Effect in simulation |
| --- | --- | --- |
| Vehicles avoided a failed node for 30 s, so the next failure sent all of them to the third node while the first stood empty | 5 s | 3,557 stalls became 0 at 1,300 packets a second |
| The handshake rate had no limit until the first verdict | It starts at 4 for each vehicle | 5,351 became 0 in an earlier model of the limit |
| A long queue started each handshake just as its client gave up | Newest first after 1.5 s | Not measured alone |
| Repeated Initial packets were a fifth of an overloaded node's input | A first repeat after 250 ms, and one dial at a time under OVERLOAD | 8 of 12 seeds had a stall, and then none |

## The slowest reconnect at the peak

`peak.toml` had needed 12.1 s at scale 0.65. I ran it shortened, with 324 vehicles and one worker for each node, on 12 machines. The code before
these changes needed 6.4 to 7.6 s in its 4 valid runs and up to 9.6 s in the others. Handshakes were not waiting for the worker in the last four
seconds: a vehicle runs as few as two at a time, and uploads come last, so each millisecond of lag or queueing counts about 37 times.
Letting a vehicle run up to six more while they meet no queue changed nothing (median 7.6 s with and without, 11 runs each), and is not kept.
A slower growth of the handshake rate gave 9.0 s.

## Left

`load-shedding.md` continues from here.

- The one stall in the manual is not traced, nor why up to five connections outlast most drains despite their pings.
- A queue too short to raise the RTT, such as a policer's, is not detected.
- A full node keeps its connections. It can fill up to where a NAT rebinding causes stalls: 1 to 3 of 12 seeds, by build, of `node_added_beside_a_full_one` do.
- If the RTT of most vehicles rises at once for another reason, the gateway reports an overload until their minimum RTT expires, after 10 to 20 s.

## Links that begin in the queue

With the monitor checked over the whole of `node_added_beside_a_full_one`, 8 of 40 seeds had a monitor stall past the bound. Both copies of a sample were dropped
at the node's full queue, and a repair takes one RTT, which was then 1 s. My first guess was the new standby dials, but those go to the other node.

Packet counts for each half second showed the cause. At 8 s the worker admitted 143 connections in 2 s, although no packet had met less than 120 ms of queue for 6 s.
More than half of the vehicles had started while the queue stood, so their links' minimum RTT included it, and the delay that two thirds of the links have read as zero.

A link's baseline is now its first RTT less the worker's queue at that time, for 10 s. Without that limit, an overestimate would show a queue for ever.

| 40 seeds | Seeds with a monitor stall | Monitor age p99, mean | Status stalls, mean |
| --- | --- | --- | --- |
| Before | 8 | 774 ms | 1,489 |
| After | 0 | 534 ms | 1,356 |

The second row also has a change that mirrors less on the backup during an overload; I did not separate the two. The other three scenarios with a packet limit kept their
ages, reconnect times and goodput. Status flows still stall here, because the only node cannot carry them.
