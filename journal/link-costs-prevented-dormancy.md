# Link costs kept an idle vehicle from dormancy

**Found by** an independent check of the transport, by a model.

**How it shows.** With the manual's links, two idle modems used about 930 MB a month instead of 630, and 1,400 MB beyond their `monthly_limit`.

**Cause.** By reading: `link/health/activity.rs` permits dormancy only with the default link policy.

**Open.** `idle_usage_with_link_costs` is expected to fail.
