# Vehicles missed connectors whose names had two addresses

**Found by** an independent check of the tunnel, by a model.

**How it shows.** Each of four connectors' names had an A and an AAAA record. Without any fault, 2 to 4 of 6 vehicles never connected to one of them, and were cut off when the backend routed there.

**Cause.** By reading: the gateway ranks addresses (`gateway/connectors/service.rs`), and the agent asks for four indexes (`agent/tunnel/sessions.rs`).

**Open.** `tunnel_connectors_with_two_addresses` is expected to fail.
