# Tunnel connections that were opened in an outage stalled after it

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** Of 80 `standard` connections that were opened in an outage of 12 s, 3 to 46 stalled for up to 30 s after it. All of them need 4 s on the links.

**Cause.** The queued SYN gives TCP an RTT of 12 s, and a timeout of 30 s. A congestion signal then dropped a request's last segment, and no later one revealed that loss.

**Fix.** A dropped segment is [kept](tunnel-segment-copies.md). It is sent after all if its sender has not repeated it two RTTs and 300 ms after the stream delivered what preceded it. A sender that continues still notices the loss first, and slows down.

**Cost.** A flow that ends with the dropped segment gets no signal, and needs none.

**Test.** `a_dropped_segment_that_no_later_one_reveals_is_sent_after_all`, `tunnel_requests_opened_in_outage`.
