# TCP from the backend stayed stalled after a long outage

**Found by** an independent record of clients' traffic, by a model.

**How it shows.** After an outage of 200 to 285 s, a feed from the backend waited for its next retransmission: 44 s in one run, and up to 120 s are possible. After 180 s it resumed at once.

**Cause.** When a stream's oldest segment expires at 100 s, only those of under 75 s continue on the next stream (`compute_retained_age` in `resumable/deadline.rs`). TCP's latest retransmission can be older than that.
A single segment does wait for 90 s.

**Open.** `tunnel_segment_after_long_outage` is expected to fail. It raises `rto_min` and sends two segments, which shortens the outage to 104 s.
