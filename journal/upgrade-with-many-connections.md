# An upgrade in place with a fleet's connections could reset its feeds

**Found by** a measurement, by a model. No upgrade had been tried with over 8,000 connections.

**How it showed.** The pause grows with the number of streams. The machine allows a process 20,000 file descriptors, so this is one worker's share of the fleet: 250 vehicles with 75 connections each, here on two workers.
Three runs of each release build, on a busy 32-vCPU machine; none had a reset, or a lost or altered byte.

| Version | Pause, ms | Feeds' p99.9 age in the 3 s around it, ms | Longest wait of any flow, divided by promise 3's bound |
| --- | --- | --- | --- |
| Before [turns by class](connector-without-cpu-time.md) | 167 to 169 | 313 to 380 | 0.83 to 1.03 |
| With them | 174 to 211 | 292 to 403 | 0.89 to 1.36 |
| From release 0.5 to a `dev` build, one run | 237 | 450 | 1.51 |

That is 9 to 11 µs for each stream, on one thread. In one profile, the snapshot took 80 ms, the `execve` 40, adopting and decoding 35, and restoring 50. By extrapolation, 180,000 streams pause for 2 s, which is the default `failover_timeout_ms`.
A pause of 3 s, which a script between the two programs made, reset the feed beside another connector.

**Cause.** Gateways counted the pause as silence, although the connector had announced it with its close.

**Fix.** After that close, a gateway adds 5 s to `failover_timeout_ms`, until the next program answers. A connector with over 200,000 streams refuses the upgrade beforehand.

| Not built | Reason |
| --- | --- |
| Refusing whenever the pause could pass `failover_timeout_ms` | The connector does not know that setting, and with 600 ms no large fleet could upgrade in place |
| A snapshot on several threads, and a later restoration of the other classes | By that profile they would halve the pause, which would still grow with the streams |

**Cost.** If the next program hangs, its feeds leave after 7 s instead of 2. A crash is noticed as before. Gateways of release 0.5 add nothing, and are upgraded first.

**Tests.** `a_pause_beyond_the_failover_timeout_resets_no_feed`, `a_feed_leaves_a_next_program_that_hangs`. No test reaches the limit of streams.
