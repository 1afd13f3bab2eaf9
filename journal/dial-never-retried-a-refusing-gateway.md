# A restarted gateway was not dialled for 30 s

**Found by** an independent check of the core, by a model. The only reachable gateway drained for 4 s and restarted, while another listed address was silent. Every class stayed down for a further 26 to 28 s.

**Cause.** A dial excluded a gateway that had refused it for its whole 30 s, and the silent address kept it from failing.

**Fix.** An application's dial may try that gateway again after 1 s, behind the others or at its echo reply. It still fails once every gateway has refused. Feeds now resume after 0.2 to 0.9 s.

**Cost.** A refusing gateway gets up to one round of handshakes a second from a dial that has no other. TLS alerts keep their own backoff.

**Test.** `dial_retries_a_gateway_that_refused_while_the_others_are_silent`.
