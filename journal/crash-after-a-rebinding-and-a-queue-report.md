# A crash after a rebinding and a queue report stalls a feed

**Found by** an independent check of failover, by a model.

**How it showed.** With 20 vehicles at an RTT of 100 ms, the primary crashed 1.8 s after a pause of the standby and 0.85 s after a rebinding. A feed stalled for 1.42 to 1.55 s against a bound of 1.3 s, in 6 of 6 runs. A build from before the overload fixes passed 6 of 6, so this is a regression. It passes without the rebinding, or with one 0.6 s before the crash.

**Cause.** Probably df47662, with which the standby learns of a rebinding later. The longer queue report of 374a5f4 may contribute. This was read from the code, and not bisected.

**Still open.** No fix has been tried.

**Test.** `crash_after_rebinding_and_queue_report` is the expected failure. It depends on timing, so its marker accepts both results.
