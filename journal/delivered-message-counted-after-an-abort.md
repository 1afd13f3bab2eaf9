# A delivered message was counted if its service closed with a reset

**Found by** an independent check of the receipts, by a model.

**How it showed.** A direct service read each message to its end, and closed with `SO_LINGER` of 0. The agent counted 15 of 15 as dropped.

**Cause.** The stream's reset overtook the [receipt](delivery-receipts.md), or came before the agent had asked for one.

**Fix.** A node whose service aborts when its kernel has acknowledged every byte resets the stream with a code of its own, which the agent takes as the receipt. That costs nothing, and release 0.5 reads it as any other reset.
Asking after the reset was not built, since a half-closed client would get its reset a round trip later.

**What remains.** The service's kernel can delay its last ACK, so that the reset comes first. That happened to one of five messages of 100 kB. Linux does not process the acknowledgment number of a reset, so the node's socket looks as if the last segment had been lost,
and the message is counted. Holding the FIN until that ACK would add up to 40 ms to every request. `known_issue_a_message_is_not_counted_if_the_abort_precedes_a_delayed_ack` shows it.

**Test.** `a_message_whose_service_reads_it_and_aborts_is_not_counted`.
