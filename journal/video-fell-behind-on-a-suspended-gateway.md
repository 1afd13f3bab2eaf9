# Video fell ever further behind on a gateway that ran in slices

**Found by** an independent check of overloaded gateways, by a model. Release 0.5 does the same.

**How it showed.** A gateway ran for 8 ms of every 50, and used 1.5% of a core. One vehicle's video was 7.3 s old after 48 s.

**Cause.** A backlog leaves at four times its rate, and the pacer made up for only 2 ms of a late wake. A thread that ran for under a quarter of the time therefore fell behind.

**Fix.** After a pacing delay, it makes up for 25 ms. The video is now under 0.1 s old. An idle flow still earns only 2 ms.

**Cost.** A late thread sends up to 0.1 s of a flow in one burst. One that runs less often than every 0.1 s can still fall behind.

**Test.** `a_backlog_shrinks_on_a_thread_that_runs_in_slices`.
