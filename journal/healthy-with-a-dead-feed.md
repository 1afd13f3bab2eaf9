# A vehicle was healthy while its feed delivered nothing

**Found by** an independent check of field faults, by a model. The fleet view said `healthy`, or `/readyz` 200, while the connector refused the vehicle or was silent,
datagrams expired, a direct service stopped reading, or only the upload connection existed. A blocked feed that was 238 s old showed as 45 s. A monitor that did not
reconnect after a reset was "healthy, feed idle", and one that did was "no data arrives" for another 15 s.

**Cause.** The age counted only bytes inside a live stream, so whatever kept bytes out of one read as 0. `/readyz` used a second age, which ended at the gateway.
Reports used only the highest class's connection and class. The bound came from a windowed minimum RTT, which a standing queue raises.

**Fix.** `agent/forward/feed` computes one age for the reports, the status, the metrics and `/readyz`.
- Each sample notes the arrival of the oldest byte that no stream has taken: from `FIONREAD` and `TCP_INFO`, or from the wait of a UDP flow. The age is the value that was noted
  when the streams' oldest unconfirmed byte was written. The relays therefore have no hook.
- A failure keeps its start until a later stream carries the feed. After a refusal, that stream has to outlast the refused ones, because gateways confirm bytes before they have reached the service.
- An expired datagram of a resumable stream counts until its gap is confirmed.
- Reports use any working connection, and a class that a working link carries. The bound uses each link's least RTT since it came up, if its recent minimum is over 750 ms.

**Also tried.** Waiting only for the lifetime of the latest refused stream: a UDP flow moved to a gateway that needed its own 3 s of ICMP errors, and was `healthy` meanwhile. Treating an expiry like
any other failure: with a deadline of 500 ms on a slow link, each stream ended before a sample had seen it. The random test found both.

**Cost.** Two system calls at most for each `realtime` TCP connection, four times a second. Behind a full socket the age is an upper bound. A UDP feed is `late` for 5 s after its service has returned.

**Not covered.** A hung service has [its own fix](healthy-with-a-hung-service.md).

**Tests.** `fleet::random_faults`, `fleet::causes`, and those of `agent::forward::feed`.
