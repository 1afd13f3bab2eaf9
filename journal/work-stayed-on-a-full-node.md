# Work stayed on a full node beside an idle one

**Found by** independent checks of the limits and of a full-size fleet, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a gateway's crash, 61 of 600 direct connections failed for good on a survivor without descriptors | `SocketLimit` moved no forward, and any open connection kept its forward from returning | That refusal moves the forward like the service's own. The gateway fails its probes for 10 s after a shortage |
| A restarted gateway got no uploads from vehicles that always had one in progress | Each upload kept the next on its gateway | [Open streams decide nothing for new ones](placement-of-new-streams.md) |
| A connector without descriptors reset a feed 222 times in 45 s, beside an idle one | Gateways knew only whether its services accept | It announces its `capacity`, which ranks after the service's state and before the site |

A connector could instead have withdrawn its services. A feed is reset for a failover only if another connector has its service, however, and one that is full for `standard` still has descriptors for feeds.

**Cost.** A connector duplicates two descriptors for each heartbeat. Gateways of 0.5 ignore `capacity`.

**Tests.** `new_connections_leave_a_gateway_without_descriptors`, `new_connections_leave_a_connector_without_descriptors`, `uploads_and_new_connections_return_to_a_restarted_gateway_once`.
