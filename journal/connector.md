# The connector, and the hop from the gateway

## Problem

A gateway's crash reset the monitor's TCP connection, stopped the feed for 2.5 to 4.3 s and lost 120 to 210 samples. Resumable
streams repair that between two live ends, so something beside the service has to be the far end.

## Decisions

**The gateway copies bytes and parses nothing after the request.** The same copy carries session requests, attachments and
the plain streams of older agents, which the connector serves with the gateway's own code. Ending those in the gateway and opening a resumable
stream from there would have kept the expiry of UDP replies, at the price of a second client inside the gateway.

**One connection for each gateway worker.** With one for the node, every sample would change threads twice. A server places connections
by client certificate, and gateways share theirs, so all would have landed on one connector worker under one identity's limits. A connector
therefore gives each to the worker that has the fewest. The connection's window is the sum of its streams' windows, because 128 vehicles
without coverage would use up the default 32 MiB and stop all other commands.

**A session's label is a random ID of the process**, which each gateway learns on a connection of its own. An address would fail where gateways
reach the connector differently. An ID in the state directory would be shared by cloned machines.

**Silence does not end a stream at once, and proof does.** The design's only rule was five minutes without an attachment. That is right in a tunnel,
but it would stop a feed for five minutes beside a live second connector. Three verdicts replace it:

| The gateway knows | The vehicle's stream |
| --- | --- |
| The process has ended: a close, another ID at the address, or ICMP port unreachable | Fails, unless another attachment works |
| It cannot reach the process | Fails if that has been the answer for 15 s and no attachment works |
| Nothing: no gateway answers | Waits five minutes |

Rejected: reporting an end when no known connector has the label. A gateway with an outdated list would reset healthy streams.

**Authorization belongs to the session.** Tied to the stream's first certificate, a renewal followed by a revocation would reset the feed. Tied to the
vehicle's name, a thief's streams would live on the real vehicle's new certificate. A session belongs to one process, and lasts while any
certificate that it has used is valid.

**The agent asks instead of being configured.** Its session request is refused for a direct service, and by an older gateway as an unknown request. The answer
is there before the first program connects.

## Hedging and the permanent copy, through the programs

Worst age toward the service over 12 runs ([the method](results-of-earlier-releases.md#the-feeds-age-at-a-gateways-fault)):

| Fault | Without a connector | Hedged | Permanent copy |
| --- | --- | --- | --- |
| Crash | Reset, 2.5 to 4.3 s | 145 to 184 ms; 143 to 200 ms with busy workers | 21 to 34 ms |
| Rolling restart | A reset for each node | 35 to 56 ms | 26 to 33 ms |

Video is not hedged, and stopped for 2.5 to 3.1 s at a crash or pause. SRT's default timeout of 5 s covers that.

## The hop under the whole fleet

With 2,400 feeds on separate hosts, samples were seconds old without any fault. The gateway's log of its connections to the connector showed why: the path's minimum RTT was 1.6 ms, a busy
connector worker added 4 to 10 ms, and the delay-based controller took that for a queue. It lowered its estimate to 0.7 MB/s where the feeds needed 1.2, and the oldest byte waited for 2 s.

One run of each, with monitors and commands only, 16 gateway workers on four hosts, and the connector and its service on 8 vCPUs. The generators lagged by 10 to 13 ms, which is at the limit of a valid run.

| Design | Median age | p99 | p99.9 | Connector's cores |
| --- | --- | --- | --- | --- |
| Monitors without a connector | 26 ms | 43 | 63 | |
| The handshake's worker keeps the connection; a second run had a p99.9 of 1,579 | 67 | 395 | 723 | 3.1 |
| Connections spread evenly | 54 | 95 | 117 | 3.5 |
| That, with CUBIC | 52 | 111 | 157 | 3.5 |
| That, with a fixed window of 1 MB | 54 | 119 | 166 | 3.5 |
| The fixed window with 4 workers instead of 8, which saturates them | 435 | 975 | 1,053 | 2.8 |
| **Spread evenly, CUBIC with at least 256 KiB, and no lock of another worker** | 33 | 66 | 93 | 3.4 |

**Even spreading gains the most.** The controller gains nothing by itself in these runs. I changed it all the same: with even spreading the default one still fell to 3 MB/s at times, and a failover adds half to a connection's load.
The price is that `bulk` data through a connector can fill the queue of a slow hop.

The connection that only watches the connector is dialled as `standard`, and is not counted. Otherwise a gateway's restart would put it at random in the position of a loaded one.

**The remaining 20 ms of the median** were in neither the tunnels (a UDP echo took 3 ms) nor the service (its sockets held 2 ms of samples). The workers ran for 35% of the time and waited for a core for 28%, and 5% of their profile was `sched_yield`.
For each sample a stream's task read its idle standby attachment, and checked for a pause, under another worker's lock. An earlier test of a waker for each attachment, with 600 vehicles, had shown no gain in CPU time,
and I had wrongly concluded that the locks did not matter.

Rejected without a run: a connection from each gateway worker to each connector worker, so that both attachments of a vehicle meet on one thread. Each of 384 connections would carry 312 samples a second, which is one for each packet instead of seven.

## Cost

The floor is one TCP write to the service for each sample. With the loopback's receive path and the service's wake-up, that takes about 10 µs on these machines, or 1.2 cores for the fleet. A gateway pays it for a direct service too,
so what a connector adds is the second QUIC hop and the merge.

Cores for the monitors and commands of 2,400 vehicles, on one 32-vCPU machine with nine gateway workers; three alternating runs of each, but one of the first:

| Design | Gateways | Connector | More than direct | Age at p99.9 |
| --- | --- | --- | --- | --- |
| Direct | 3.55 | | | 42 ms |
| Before the changes above | 4.10 to 4.27 | 4.01 to 4.12 | 4.7 | 55 to 87 ms |
| With them | 3.89 to 4.09 | 3.03 to 3.16 | 3.5 | 43 ms |
| **And with sinks**: a gateway's worker relays, and a stream's task writes to the socket, without waking another task | 3.38 to 3.47 | 2.63 to 2.73 | 2.6 | 43 ms |

The goal of 2 cores is missed. The rest of the profile is flat, at 3% or less for each function of ours. Acknowledgments and reports take 1 to 2% in `sendmmsg`, so fewer of them would gain little.
Writing two samples at once would save about 0.6 cores, and add 20 ms to every second sample's age.
