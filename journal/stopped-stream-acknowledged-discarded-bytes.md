# `acknowledged` succeeded for bytes that arrived after a stop

**Found by** an independent check of the library, by a model, from the source.

**How it showed.** A receiver that had stopped a stream acknowledged the packets that it discarded. If its STOP_SENDING was lost, the sender's acknowledged offset passed those bytes.

**Cause.** Only the packets that could complete the stream were left unacknowledged.

**Fix.** So is the one with the first discarded byte, until the peer has acknowledged the request. The acknowledged offset is a prefix, so that gap stops it. Refusing all of the stream's packets would look like the loss of a whole window.

**Cost.** One lost packet for each stream that is stopped while its data is in flight.

**Test.** `only_the_packet_with_the_first_discarded_byte_is_refused_after_a_stop`.
