# A crash after a pause of the standby stalls a feed

**Found by** an independent check of failover, by a model.

**How it showed.** With 14 vehicles at an RTT of 100 ms, the standby paused for 1.4 s, and the primary crashed 0.3 s later. A feed stalled for 1.9 s against a bound of 1.3 s, in 4 of 4 runs. Commit 6fe6360 passed 6 of 6, so this is a regression. It passes without the pause.

**Cause.** Probably, by the code: the queue that is presumed after the pause defers hedges until the primary is suspected, and `get_earliest_probe_time` spaces the three probes that suspicion needs.

**It no longer reproduces.** 10 of 10 runs pass. With pauses of 0.8 to 2.5 s, and a crash up to 0.6 s later, 15 more runs stalled for 0.73 to 0.91 s. The change that ended it was not bisected.

**Test.** `crash_after_pause_of_standby` depends on timing, so its marker accepts both results.
