# Rebalancing promoted a dead standby

**Found by** an independent check, by a model, which saw it once.

**Cause.** The decision used the health of the standby's links, which are probed only every few seconds. A gateway that had crashed 1.5 s earlier became the primary, and working connections were asked to move to it.

**Fix.** The decision probes the standby's regular links, and waits for an answer.

**Cost.** One probe on each such link, and a return that is one RTT and up to 50 ms later.

**Test.** `rebalancing_does_not_promote_a_standby_that_has_crashed`.
