# One start with a wrong clock erased the history

**Found by** an independent check of the fleet's tools, by a model.

**How it showed.** A gateway that started 45 days ahead deleted every event, and so did the vehicles that took its time. Reading the code showed that it also deleted the absent vehicles of the fleet view.

**Cause.** One clock decided the expiry.

**Fix.** An event expires once the history has events of 32 later days. A step of the clock adds one such day, so 30 true days remain. Rows of the fleet view expire by the same cutoff.

| Rejected, by reasoning | Why |
| --- | --- |
| Expire only after an hour of running | A clock that nobody corrects for an hour still erases everything |
| A stored clock that advances with the running time | It lags for good on a vehicle that is parked at night, and needs a new format |
| The peers' clocks | A single gateway has none, and a site shares its time server |

**Cost.** A history with few days of use keeps older events, within its limits on count and size.

**Tests.** `events_expire_by_the_days_with_events_and_not_by_a_step_of_the_clock`, which replaces a test of the expiry by one clock, and `a_start_with_a_clock_that_is_ahead_erases_nothing`.
