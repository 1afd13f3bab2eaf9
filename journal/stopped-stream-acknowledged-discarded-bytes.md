# `acknowledged` succeeds for bytes that arrived after a stop

**Found by** an independent check of the library, by a model, from the source.

**How it shows.** A receiver that has stopped a stream acknowledges the packets that it discards. If its STOP_SENDING is lost, the sender's acknowledged offset passes those bytes.

**Cause.** Only the packets that could complete the stream are left unacknowledged.

**Tried.** Leaving the packet with the first discarded byte unacknowledged too stops that offset, since it is a prefix. That is one lost packet for each stream that is stopped with data in flight,
as each move of a resumable stream does. `crash_beside_a_long_rtt` then stalled on 19 of 100 seeds instead of 11, so the change was undone.

**Not built.** Repeating STOP_SENDING in each packet with an ACK would lose no packet. It would make those packets ack-eliciting, on every path, for each move of a resumable stream.

**Why it stays.** The sender learns no more from the fix than the call promises: bytes that arrive just before the stop are acknowledged and discarded too. Only `finished` and receipts say more.

**Test.** `known_issue_the_first_byte_after_a_stop_is_not_acknowledged`, which is expected to fail.
