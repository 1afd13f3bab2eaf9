# TCP from the backend stayed stalled after a long outage

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** After an outage of 200 to 285 s, a feed from the backend waited for its next retransmission: 44 s in one run, and up to 120 s are possible. After 180 s it resumed at once.

**Cause.** When a stream's oldest segment expires at 100 s, only those of under 75 s continue on the next stream (`compute_retained_age` in `resumable/deadline.rs`). TCP's latest retransmission can be older than that.
A single segment does wait for 90 s.

**Fix.** An expired segment's [copy](tunnel-segment-copies.md) is sent as soon as the stream confirms anything again, if it is under 120 s old. A smaller margin in the stream would have left 20 s in each of TCP's intervals of 120 s without a segment.
After an outage of 208 s, the feed resumed in 0.3 s.

**Cost.** One round trip, and up to 200 ms until the connector notices the confirmation.

**Test.** `a_segment_arrives_after_an_outage_of_up_to_its_maximum_lifetime`, `tunnel_segment_after_long_outage`.
