# Feeds were reset when a gateway's backend network returned

**Found by** an independent check of connector failover, by a model. A gateway lost both connectors for 8 s, and reached both again at once. Feeds on a live connector were reset after 4 of 6 outages, and after 1 of 6 with release 0.5.

**Cause.** The gateway heard one connector 10 to 60 ms before the other. In between it reported that the second one's `failover_timeout_ms` had ended, and that an alternative answers.

**Fix.** When a connector's silence ends, the others get as long as that silence lasted, and at most 3 s, before it counts as a reason to leave them. The limit covers a dial that times out and the delay before the next.
Restarting the whole timeout instead would be too short for a redial at 300 ms, and an alternative with a short silence every second would prevent any failover.

**Cost.** If a connector is really silent and its only alternative has just returned, its feeds are reset up to 3 s later. New connections move at once, and a crash is reported as before.

**Tests.** `feed_at_return_of_backend_network`, `feed_at_gateway_start_without_backend_network`, and `the_recovery_time_is_the_length_of_the_silence_up_to_a_limit`.
