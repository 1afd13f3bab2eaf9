# A client waited for ever for the greeting of a service that had missed its handshake

**Found by** the project's own work on the [service's queue](service-queue.md), which left this case.

**Cause.** With SYN cookies, a full accept queue drops the last ACK of a handshake and keeps no state. A client that waits for a greeting gives the relay no segment that would repeat it.

**Fix.** A connection that has carried no byte for 120 s sends one keepalive probe, and another after each further 120 s. A host without the connection answers with a reset, which the client gets.

**Why not sooner.** An accepted idle connection and a missed one give the node the same packets until it sends a segment. Without privileges, that can be data, a FIN, a reset or a keepalive probe, and only the last leaves an idle
connection intact. In a trial on Linux 7.3, the probe drew a reset 4 s after the handshake, while the cookie was still valid. Until the cookie expires, a client's first segment still completes the handshake, so an earlier probe would
reset clients that speak first, and could cut off a message in transit.

**Cost.** One timer, and two packets in two minutes, for each connection that has never carried a byte.

**Test.** `dropped_handshake_of_silent_client`.
