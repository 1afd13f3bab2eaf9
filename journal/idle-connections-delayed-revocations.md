# One client without credentials delayed every revocation

**Found by** an independent check of earlier leads, by a model.

**How it showed.** With 4,500 idle connections to the certificate server, a revoked vehicle still worked after 400 s.

**Cause.** Gateways' polls waited for the same 4,096 connections and 32 threads as everyone else.

**Fix.** The server always accepts. At the limit it closes the oldest connection of the address that has the most, and authenticated gateways count apart. Their polls need no permit for a thread. A shorter timeout was rejected: the client would only reconnect faster, and enrolments over a satellite would fail.

**Cost.** Beyond 4,096 simultaneous enrolments from one address, the oldest fails instead of the newest waiting.

**Test.** `idle_connections_to_the_server_delay_no_revocation`, and `admission.rs` in `trenza-pki`.
