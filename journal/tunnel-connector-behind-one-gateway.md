# Vehicles never reached a connector that their primary gateway had lost

**Found by** an independent check of the tunnel, by a model.

**How it showed.** One of two gateways could not reach a connector. Vehicles that then started with it as their primary got no packet from that connector in 120 s, and every `/readyz` answered 200.

**Cause.** The session request for the connector's index waited at that gateway, and the standby was asked only to confirm a session that existed already.

**Fix.** An index [names the same process](tunnel-connectors-with-two-addresses.md) at every gateway, so a request that the primary leaves unanswered for 1 s is also sent through the standby, and either answer counts.
A refusal by the primary was not built: the vehicle would take it for that gateway's fault, and all vehicles would move whenever one connector is down.

**Cost.** With fewer than four connectors, the requests for the unused indexes now wait at the standby too: up to three idle streams for each vehicle.
A vehicle that starts while neither of its two gateways reaches a connector still misses it, since a waiting request looks like one for an unused index. One that has a session dials a further gateway.

**Test.** `tunnel_connector_behind_one_gateway`, `tunnel_feed_at_cut_of_both_gateways`, and the expected failure `tunnel_connector_behind_a_third_gateway`.
