# The connector, and the hop from the gateway

## Problem

A gateway's crash reset the monitor's TCP connection, stopped the feed for 2.5 to 4.3 s and lost 120 to 210 samples. Resumable
streams repair that between two live ends, so something beside the service has to be the far end.

## Decisions

**The gateway copies bytes and parses nothing after the request.** The same copy carries session requests, attachments and
the plain streams of older agents, which the connector serves with the gateway's own code. Ending those in the gateway and opening a resumable
stream from there would have kept the expiry of UDP replies, at the price of a second client inside the gateway.

**One connection for each gateway worker.** With one for the node, every sample would change threads twice. A server places connections
by client certificate, and gateways share theirs, so all would have landed on one connector worker under one identity's limits. At a connector, each
connection therefore stays on its handshake's worker. The connection's window is the sum of its streams' windows, because 128 vehicles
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

Worst age toward the service over 12 runs (`docs/connector.md` has the method):

| Fault | Without a connector | Hedged | Permanent copy |
| --- | --- | --- | --- |
| Crash | Reset, 2.5 to 4.3 s | 145 to 184 ms; 143 to 200 ms with busy workers | 21 to 34 ms |
| Rolling restart | A reset for each node | 35 to 56 ms | 26 to 33 ms |

Video is not hedged, and stopped for 2.5 to 3.1 s at a crash or pause. SRT's default timeout of 5 s covers that.

## Cost

The connector took 0.34 cores for the monitors of 120 vehicles, 0.8 for 600 and 1.1 for 960, on different machines. A gateway saves
as much kernel time, by sharing packets among vehicles instead of writing to a socket for each, as its second QUIC connection costs. Both profiles
are flat: the largest function of ours has 4 to 6%.

| Change, at 600 vehicles on three machines | Connector's cores | Kept |
| --- | --- | --- |
| None | 0.81, 0.79, 1.07 | |
| A waker for each attachment, so that an idle standby attachment is not read under another worker's lock | 0.84, 0.80, 0.98 | No. Lock contention was a wrong guess |
| That, and two workers instead of four | 0.68, 0.75, 0.93 | Not as the default: by extrapolation, 2,400 vehicles would saturate two |
