# One gateway's wrong clock moved the billing month for good

**Found by** an independent check of the usage, by a model.

**How it showed.** A gateway's clock was 70 days ahead for 10 s. A vehicle with an unset clock then stayed in that month, and its reached `monthly_limit` no longer applied.

**Cause.** With an unset clock, the latest recorded month always continued, even after a gateway had stated an earlier time.

**Fix.** A time that a gateway has stated to this process selects the month, and all later months count in it. It moves no recorded byte, as a plausible system clock does, since a gateway that is behind would then empty the true month.

**What remains.** The limit is lifted while the gateway's clock is ahead.

**Test.** `a_gateways_wrong_clock_lifts_no_limit_after_its_correction`.
