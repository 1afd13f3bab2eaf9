# New connections stayed plain after a reload had moved their service behind a connector

**Found by** an independent check of forwarding, by a model. The next restart of the gateway reset them.

**Cause.** An agent asked once on each connection whether its service had a connector.

**Fix.** The gateway remembers that it has answered no. After a reload that changes the answer, it opens an empty unidirectional stream, and the agent asks again. Earlier agents never accept that stream.
Asking periodically would cost satellite bytes, and asking at each new connection a round trip.

**Test.** `a_connection_is_resumable_after_a_reload_has_moved_its_service`.
