# Vehicles never reached a connector that their primary gateway had lost

**Found by** an independent check of the tunnel, by a model.

**How it shows.** One of two gateways could not reach a connector. Vehicles that then started with it as their primary got no packet from that connector in 120 s, and every `/readyz` answered 200.

**Cause.** By reading: the session request for the connector's index waits at that gateway (`gateway/connectors.rs`), and the standby is never asked.

**Open.** `tunnel_connector_behind_one_gateway` is expected to fail.
