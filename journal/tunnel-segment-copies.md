# The tunnel repairs its own losses of TCP segments

## Problem

After an outage, a sender's retransmission timeout is as long as the outage was. It has backed off, and the segment that waited gives it an RTT of that length: after 12 s, `ss` showed a timeout of 30 s.
Five bugs had that one cause. The tunnel lost a segment, and left the repair to that timeout:

| The loss | The wait |
| --- | --- |
| [A congestion signal](tunnel-connections-opened-in-an-outage.md) on a flow's last segment | 30 s |
| [An expiry](tunnel-segments-kept-for-75-s.md) | Up to 120 s |
| [The streams of a crashed agent](tunnel-flows-stayed-with-a-crashed-agent.md) | 3.2 s after an immediate restart |
| No stream, while the agent or every connector was stopped | Up to as long again as the stop |
| A change of connector, for segments of over 5 s and for all on shared streams | Up to as long again as the outage |

## Options

| Option | Result |
| --- | --- |
| No signals in the first seconds of a flow, or a longer deadline | Not built. Each fixes one row, and a longer outage passes any threshold |
| ICMP errors, which undo Linux's backoff (RFC 6069) | Not built. They do not correct the RTT, and other stacks ignore them |
| **Copies of the segments, which are sent again after any loss inside the tunnel** | Chosen. It replaces the two last packets of a dedicated stream, and their three age limits |

A stream keeps each flow's last unconfirmed segment, and for a `realtime` flow all of them, up to 64 KiB. Copies without a stream wait at either end. None is sent after 120 s, TCP's maximum segment lifetime.

The first version sent a copy unchanged, and 2 to 5 of 80 requests still stalled. A capture showed why: the sender had meanwhile repeated an earlier segment, so the receiver dropped the copy for its older timestamp (RFC 7323 section 5.3).
A copy now has the timestamp of its flow's latest packet. That would let it pass for data of a later connection on the same ports, so a SYN discards the copies, as a RST does.

With all of a feed's segments repeated, the longest wait in `site_faults.toml` was 0.46 and 0.63 of the bound, against 0.72 and 0.73, in two simultaneous runs each on four cores.

## Cost

A stream holds up to 64 KiB more, an absent vehicle 32 KiB at a connector, or 256 KiB after the loss of its streams, and an agent 512 KiB. A segmented packet now has its last segment copied.
A copy that meets another outage waits for up to 100 s more in its new stream. A connector sends an absent vehicle up to 32 KiB at its return.

An agent or a connector that ends loses its own copies, and gets no packet while it is stopped. [ICMP errors](tunnel-backoff-after-an-exit.md) cover that case.

**Test.** `losses.rs` of `trenza-tunnel`, and `tunnel_feeds_after_agent_restart`.
