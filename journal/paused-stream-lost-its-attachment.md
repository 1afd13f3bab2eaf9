# A stream whose class had no link was reset after an upgrade

**Found by** an independent check of the forwards, by a model.

**How it showed.** A `bulk` connection was paused because only a modem worked. It was reset 360 s after the connector's upgrade, although the vehicle was connected throughout.

**Cause.** The new attachment was a QUIC stream of the stream's class, so it never left, and both ends reached the timeout for a stream without attachments.

**Fix.** After 20 s without an attachment, the client checks whether only other classes can be sent. It then attaches in one of those, without data or requests. The peer's first frames
arrive once the class has a link again, and return the pipe to that class. Meanwhile, the gateway's acknowledgment keeps the client's timeout from running.
Stopping both timeouts instead would need the acceptor to know that the vehicle is connected. A request on that attachment would go unanswered, and make the vehicle dial further gateways.

**Cost.** One packet on a link that does not permit the class, for each stream and each lost attachment.

**Test.** `a_stream_whose_class_has_no_link_survives_the_loss_of_its_attachments`.
