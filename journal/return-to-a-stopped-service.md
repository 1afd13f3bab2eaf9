# Connections returned to a stopped service every 10 s

**Found by** an independent check of connectors, by a model.

**How it showed.** With two sites and the local service down, 6 of 350 requests were reset, at intervals of 10 s.

**Cause.** A connector announced a service again 10 s after its refusal, without evidence, and gateways prefer their own site.

**Fix.** After those 10 s, it probes a TCP service every second, and announces it once a probe or a connection succeeds. A UDP service has no handshake, so its refusal still expires.

**Cost.** A service that has returned may see one empty connection.

**Test.** `connections_return_to_a_local_service_only_once_it_listens`.
