# A feed on its standby kept its vehicle on an overloaded gateway

**Found by** an independent check of overloaded gateways, by a model, before the [moves](moving-load-between-gateways.md) were released.

**How it showed.** With a gateway at a quarter of its CPU time, 1 or 2 of its 15 vehicles left in 45 s, and the others had no video on time. Without services behind a connector, all left.

**Cause.** The overload made each feed take the standby's route, and a stream that depends on the standby claims it against rebalancing. The move shared that condition with the return to a better rank.
At half of the CPU time, which the first measurements used, vehicles did leave.

**Fix.** A move from an overloaded gateway ignores the claim, as a demotion does. In one run, all 15 then left within 25 s, and all video was on time from then on.

**Test.** `vehicle_leaves_although_its_feed_has_claimed_the_standby`.
