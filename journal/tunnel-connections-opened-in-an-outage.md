# Tunnel connections that were opened in an outage stalled after it

**Found by** an independent record of clients' traffic, by a model.

**How it shows.** Of 80 `standard` connections that were opened in an outage of 12 s, 3 to 46 stalled for up to 30 s after it. All of them need 4 s on the links.

**Cause.** By reading, and from the drop counter: the queued SYN gives TCP an RTT of 12 s. The tunnel then drops segments as congestion signals (`queue.rs`), and each costs a retransmission timeout of that scale.

**Open.** `tunnel_requests_opened_in_outage` is expected to fail.
