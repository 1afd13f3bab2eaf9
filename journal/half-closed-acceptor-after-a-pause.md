# A half-closed acceptor confirmed an aborted request

**Found by** an independent check of the library, by a model. An `Acceptor` on TCP pipes had finished its direction and was paused. Its client wrote a request and its end, timed out, reset the stream and exited. The guard then confirmed the request.

**Cause.** The buffered end closed the stream, and a closed stream counts as confirmed. On QUIC pipes the reset arrives before anything is read.

**Fix.** After a pause, such a stream neither closes nor reports the end until the client has answered. Waiting for the acknowledgment of the close instead was rejected:
the client could see a clean end and leave, and the loss of that acknowledgment would discard its request.

**Cost.** One round trip after a pause. `accept_quic`, and so the connector, is unchanged.

**Tests.** The two `a_half_closed_acceptor_` tests in `resumable::pauses`.
