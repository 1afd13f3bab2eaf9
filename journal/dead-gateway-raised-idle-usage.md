# A dead gateway raised an idle vehicle's usage

**Found by** an independent check of the transport, by a model.

**How it shows.** After the crash of a vehicle's preferred gateway, its two idle modems carried data at 5,800 MB a month at first. After 400 s it was 940 to 1,400 MB, instead of 630.

**Cause.** By reading: the vehicle first keeps notifying the dead gateway, and `endpoint/rebalance.rs` then dials it without a backoff.

**Open.** `idle_usage_with_dead_gateway` measures the first minute, and is expected to fail.
