# A stream that steadily received missed its gateway's crash

**Found by** an independent check of the core, by a model. Of 20 `standard` streams that each got a message every 100 ms, 1 to 3 waited 2.4 s for the verdict, against a bound of 1.15 s.

**Cause.** One request for a report follows a flow's last message. If that was a periodic one, and was answered before the crash, nothing became overdue.

**Fix.** Requests continue until one has been sent 250 ms after the last received message, when the next is overdue.

**Cost.** One more request and answer at the end of each received steady flow.

**Test.** `a_stream_that_only_receives_leaves_a_crashed_gateway_in_any_phase`, which failed without the fix.
