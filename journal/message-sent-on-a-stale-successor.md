# Messages after an outage went to a gateway's ended process

**Found by** the [final check](final-check-of-0-6.md#other-failures), by a model, and by `first_messages_after_unseen_gateway_crash` on a busy machine. It lost 4 to 31 of 60 messages in 4 of 64 parallel runs. They were counted.

**Cause,** from the check's log and the source. After a stall, a direct forward confirmed only the stalled connection. If the dialer had replaced it, or the session's request was pending, nothing was confirmed,
although the next connection can be as old as the first. A restarted gateway cannot say whether its predecessor had such a message.

**Fix.** Until a gateway has answered since the stall, a possible message first confirms the very connection that it is about to take.

**Cost.** A direct forward's first message after a change of gateway waits for a further confirmation. An independent check of this fix, by a model, measured 0.65 s more at a gateway's fault on satellite.
If that message is written as a later outage begins, it arrives 2.6 to 2.7 s after satellite returns instead of 1.0 to 1.1 s, and once 3.02 s at 5% loss, against a bound of 2.95 s.
By the source, an idle forward does not confirm the successor by itself, so the message confirms twice. That is not fixed, and the fix stays because a lost message is worse.

**Test.** `first_messages_after_unseen_gateway_crash`, which shows the bug only in some runs. With 64 to 112 runs at once, it failed 7 of 64 times without the fix, and none of 144 with it. The final check's own case was not repeated.
