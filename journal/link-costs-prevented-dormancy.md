# Link costs kept an idle vehicle from dormancy

**Found by** an independent check of the transport, by a model.

**How it shows.** With the manual's links, two idle modems used about 930 MB a month instead of 630, and 1,400 MB beyond their `monthly_limit`.

**Cause.** Dormancy needed a spare link with the default policy, which has no cost. Beyond a limit, no link permitted every class, so none counted as the faster one, and both were probed every 600 ms.

**Fix.** Both rules now ask for a healthy regular link that permits every class that the other working ones do.

**Tests.** `costs_and_class_limits_keep_an_idle_vehicle_within_its_monthly_budgets`, and `idle_usage_with_link_costs` with the programs.
