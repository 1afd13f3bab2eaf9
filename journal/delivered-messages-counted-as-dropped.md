# Delivered messages were counted as dropped

**Found by** independent checks of reloads and of overloaded gateways, by models. Release 0.5 does the same.

**How it showed.** A service had all of a message, stayed silent and kept the connection; a reload or its node's stop then counted the message as dropped.
When a direct service's gateway could not answer for 5 s, 28 of 800 messages were counted, although all arrived.

**Cause.** The agent trusted a [confirmation](delivery-receipts.md) only together with an answer of the service, because a node of release 0.5 confirms before the delivery.
A gateway's record of a closed connection could prove a stream undelivered, but not delivered.

**Fix.** A message is delivered at a direct gateway's receipt, or at the confirmation of a connector whose instance ID begins with three fixed bytes. That needs no new frame, which release 0.5 would reject.
The record answers `Delivered` for a stream that has ended and is in neither of its lists, if those are complete.
In a repetition of the second case, the one message that was counted had been cut off.

The first version trusted every confirmation. An independent check, by a model, then lost five of five messages uncounted at the stop of a node of release 0.5. All five are counted now.

**Cost.** An instance ID has 40 random bits instead of 64. A connector that was upgraded in place from release 0.5 keeps its ID, and so the false counts, until it restarts.
A message whose copy the agent has dropped, after 512 KiB, is not looked up in the record.

**Tests.** `a_message_to_a_silent_service_is_not_counted_at_a_stop`, `a_gateways_record_tells_a_delivered_message_from_a_truncated_one`.
`a_direct_services_gateway_proves_after_its_restart_which_message_no_service_has` expected the false count, and now expects none.
