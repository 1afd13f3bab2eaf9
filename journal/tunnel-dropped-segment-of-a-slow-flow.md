# A slow tunnel stream stalled seconds after an outage

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** After an outage of 15 s, a `standard` stream of 1.5 kB/s resumed, and 2 to 4 s later stopped for 10 to 27 s. That record had 29 such waits in 12 outages.

**Cause.** The outage had raised the sender's timeout to its own length. A congestion signal dropped a segment while the backlog drained, and Linux made no fast retransmission in that state.
The tunnel had a [copy](tunnel-connections-opened-in-an-outage.md), but postponed it at each later segment, assuming that those would make the sender repair the loss. A second drop also replaced the first one's copy.

**Fix.** Every dropped segment is kept until its sender repeats it, or is otherwise sent after all. It then follows the segments that show the loss, so a sender that reacts still gets its signal.

**Cost.** A sender that is late with its retransmission has that segment carried twice.

**Test.** `each_dropped_segment_that_a_continuing_sender_does_not_repeat_is_sent_after_all`.
