# A message is delivered when the service's kernel has it

**Found by** independent checks of connectors, by models.

**How it showed.** A slow service had sent a greeting, or had shut down its sending direction. The connector was killed or stopped. The service got a part of the message, and nothing was counted or logged.

**Cause.** The agent took the node's acknowledgment and any byte or FIN from the service for a delivery. The node acknowledges what is still in its buffers.

| Option | Result |
| --- | --- |
| The node holds the service's FIN back until it has delivered everything | Not built. It breaks a half-close, and does nothing for a greeting |
| The node turns `SO_LINGER` off once its socket has the last byte | Not built. Its crash would then look like a clean close to the service |
| **A connector confirms the end of a resumable stream only once the service's kernel has acknowledged every byte** | Chosen. It needs no new frame, so agents of release 0.5 gain from it too |
| **For a direct service, the agent asks on another stream** | Chosen, since QUIC's acknowledgment cannot wait. It asks above 4 KiB, in a backlog, or [without an answer](short-messages-counted-as-delivered-at-the-gateway.md). A gateway of release 0.5 refuses the request, which counts as its acknowledgment did |

A confirmation alone does not end a period of refusals. A node of release 0.5 confirms a message just before it refuses it, and 100 messages were then sent 4,425 times in 10 s.

**Cost.** One more report for each resumable connection, and one short stream for each direct one that asks. The kernel has no event for an acknowledgment, so the node looks after 5 ms, and then up to once a second.

**Tests.** `messages_are_delivered_or_counted_at_a_nodes_crash`, `messages_are_delivered_or_counted_at_a_nodes_stop`.
