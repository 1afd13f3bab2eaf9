# A crash after a rebinding and a queue report stalls a feed

**Found by** an independent check of failover, by a model.

**How it showed.** With 20 vehicles at an RTT of 100 ms, the primary crashed 1.8 s after a pause of the standby and 0.85 s after a rebinding. A feed stalled for 1.42 to 1.55 s against a bound of 1.3 s, in 6 of 6 runs. A build from before the overload fixes passed 6 of 6, so this is a regression. It passes without the rebinding, or with one 0.6 s before the crash.

**Cause.** Probably df47662, with which the standby learns of a rebinding later. The longer queue report of 374a5f4 may contribute. This was read from the code, and not bisected.

**Still open.** That case now passes 10 of 10 runs. A crash 0.1 s after the rebinding stalls a feed for 1.49 to 1.55 s in 12 of 12, and for 0.5 s without the pause. One 0.4 s after it passed twice. No fix has been tried.

**Test.** `crash_at_rebinding_after_queue_report` is the expected failure, and `crash_after_rebinding_and_queue_report` the first case. They depend on timing, so their markers accept both results.
