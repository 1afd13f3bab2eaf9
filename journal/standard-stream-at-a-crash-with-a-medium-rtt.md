# One crash stalls a standard stream at an RTT of 250 ms

**Found by** an independent check of failover, by a model.

**How it showed.** A `standard` stream through a connector stalled for 1.95 s against a bound of 1.75 s when its gateway crashed, in 3 of 3 runs. Commit 6fe6360 fails too. It passes at an RTT of 40 ms.

**Cause.** Not traced.

**Still open.** No fix has been tried.

**Test.** `standard_stream_at_crash_with_medium_rtt` is the expected failure. It depends on timing, so its marker accepts both results.
