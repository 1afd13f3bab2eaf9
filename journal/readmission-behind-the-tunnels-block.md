# A revoked vehicle could not reach a certificate server in its `routes`

**Found by** an independent trial of the manual, by a model.

**How it showed.** With the manual's addresses, `trenza enroll --replace` failed with "No route to host", whether or not the agent ran.

**Cause.** No gateway accepts the vehicle, so the tunnel refuses the connection, and nothing else may carry it.

**Fix.** After a refusal or 2 s, enrolment also connects from port 274 on each link, which the rules and the filter exempt. TLS under the token's authority protects it.
It first updates a stopped tunnel's copies of the uplinks' routes, which a block at boot lacks.

**Cost.** That needs root, as the manual's command does.

**Test.** `a_vehicle_enrols_at_a_server_in_its_routes_that_no_tunnel_reaches`.
