# A delivered message is counted if its service closes with a reset

**Found by** an independent check of the receipts, by a model.

**How it showed.** A direct service read each message to its end, and closed with `SO_LINGER` of 0. The agent counted 15 of 15 as dropped.

**Cause.** The stream's reset overtook the [receipt](delivery-receipts.md), or came before the agent had asked for one.

**Tried.** A node whose service aborted when its kernel had acknowledged every byte reset the stream with a code of its own, which the agent took as the receipt. None of the short messages was then counted.
An independent check, by a model, found the cost: a service that accepted and closed without a read lost 20 of 20 messages, and none was counted, against 17 before. The change was undone.

**Why it stays.** Both services send the same segments: an ACK of every byte, and then a reset. Counting a delivered message is the lesser error.

**Tests.** `known_issue_a_message_whose_service_reads_it_and_aborts_is_not_counted`, which is expected to fail, and `messages_that_a_direct_service_discards_unread_are_counted`.
