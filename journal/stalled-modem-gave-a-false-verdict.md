# A stalled modem gave a false verdict

**Found by** `explore`, reduced to the feeds, at seed 1823039640.

**How it shows.** A gateway paused or was cut off just as the vehicle's only modem ended a stall. Its connections were closed with `GatewayFailed` after 0.9 s, although a pause of 1.5 s must close nothing.
With a pause of 1.4 s, 13 of 20 seeds of that schedule failed.

**Cause.** The evidence counted the other gateway's answers by the time at which their probes had left. The modem had kept seconds of probes, and released them at once, so their answers filled the verdict's 2 s in a fraction of that time.

**Fix.** The answers that make up a verdict must also have arrived over its timeout, less one slot of 125 ms. No seed of the 20 fails.

**Cost.** Up to 512 bytes for each interface while a gateway is compared. A verdict on a steady link comes no later.

**Tests.** `scenarios/regressions/pause_at_the_end_of_a_stall.toml`, `answers_that_arrive_together_do_not_count_towards_the_timeout`.
