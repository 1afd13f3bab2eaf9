# A renewal was not applied beside direct traffic

**Found by** an independent check of routers, by a model.

**How it showed.** With one direct connection, direct UDP flow or upload open, the connector kept seeing the old certificate. At its expiry, the connector's forwards were reset and the tunnel stopped.
An agent with a certificate for another name kept opening streams under the old one.

**Cause.** The open stream kept its connection from being replaced, and a gateway passes on the chain of a stream's connection.

**Fix.** [A new connection replaces the old one for all later streams](placement-of-new-streams.md).

**Cost.** One more connection for as long as the old streams last.

**Tests.** `a_renewal_reaches_the_connector_beside_direct_traffic_which_continues`, `a_renamed_agent_uploads_under_its_new_name_beside_a_direct_connection`.
