# After a pause, aborted requests were delivered beside a feed

An independent check of the core, by a model, paused a gateway while ten programs wrote a request, half-closed and aborted. Beside a running feed, the
service read 400 of 400 such requests, each with a clean end. At 5% loss, some passed without a feed too.

**Cause.** Two acknowledged PINGs counted as proof that the peer's resets had arrived. Acknowledgments bypass the link's send queue, while RESET_STREAM
and STOP_SENDING wait in it behind the feed's backlog, or are lost.

**Fix.** The PING is now a RESET_CHECK frame. The peer answers once both kinds of frame that were pending at its arrival are acknowledged. Later resets
do not delay that. The answer travels with an immediate acknowledgment, so it passes the queue when nothing is pending. The check's script now delivers 0 of 2,450 in seven variants.

**Not chosen.** Sending resets with every acknowledgment fails for many resets, or with loss. Withholding acknowledgments would make the links look failed.

**Cost.** A connection with pending resets continues only after those. On a link of 650 ms, a direct feed often resumed 2.2 s after an agent's pause instead of 1.5 s,
against a bound of 2.95 s; on 60 ms there was no difference. A released peer still gets a PING, with the old risk.

**Test.** `the_answer_follows_every_earlier_reset_despite_loss_and_a_feeds_backlog`.
