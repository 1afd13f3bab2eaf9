# Requests that arrived after their abort

Independent checks of forwarding, of request histories and under load, by models, found four ways in which a request reached its
peer after its program had reset the connection.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Half-closed and aborted in an outage: 5 of 5 arrived with a clean end, 200 s later | The relay relied on dropping its stream, and a finished `SendStream` keeps delivering | The relay resets the stream after any error, and so does an agent that stops |
| Opened and aborted while the agent was paused: 8 to 11 of 80 arrived | tokio takes a new socket for readable, but learns of its error only from the next poll | `SO_ERROR` is read before a stream is opened, before the first read, and before the end is forwarded |
| 500 of 500 connections that were aborted in an outage were opened at the service | The attachment that carries a reset created the stream, and the connector dialled without looking at it | The acceptor reads the type of the frame after ATTACH, and rejects a new stream if that is RESET. A dial ends when its stream fails |
| Behind a slow link, bytes arrived for seconds after the reset | A resumable stream's reset waited 1 s behind its bytes, and a direction that had arrived whole went to the sink beside its reset | The reset replaces those attachments at once, and a failed stream writes to no sink |

Checking the stream only at the dial was not enough: a packet can end between ATTACH and RESET. A flag in ATTACH would have needed a new
frame for released connectors.

An acceptor's reset with a code other than 0 keeps the delay of 1 s. The connector refuses a revoked vehicle's next attachment too, so
that vehicle would otherwise wait for 5 minutes.

An independent check of this fix, by a model, found that the reset then depended on a new attachment. While the only gateway drained, or after a reload had
made the service a direct one, the other program saw nothing for minutes, against 0.03 s before. The abort of a discarded attachment now carries the
reset's code, which released gateways pass on. A released agent or connector does not know that code, and still waits for the next attachment.
Keeping one attachment for the reset would have delivered its bytes, and an accepting end cannot know whether its client can attach again.

Packets that are in a modem's queue at the abort still arrive, as they do with TCP. The receiver cannot know of the abort without
a round trip before each delivery. An independent check, by a model, agrees by reasoning: the reset follows those packets through the same queue,
and even that round trip would only narrow the interval.

Costs: a service's reset takes one more round trip to a released agent if the service had unconfirmed bytes, an aborted stream opens one more attachment, and a
connection makes up to three more system calls.

Tests: `tcp_forwarding::aborts` in the process tests, and `resets` in `trenza-proto`'s `resumable`.

`reset_to_released_peer_during_drain` is expected to fail, and shows the late reset of a released connector.
