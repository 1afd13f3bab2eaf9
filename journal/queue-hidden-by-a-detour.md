# A detour's flight can remain as a queue

**Found by** the project's own test `no_queue_remains_after_a_detour`, whose seed 25 rose from 117 to 233 ms at p99.9 after unrelated changes.

**Cause.** One vehicle had over 100 kB in flight when its route fell from 300 to 35 ms. That became a queue of about the same length, so the RTT never fell, and the baseline stayed at 311 ms.
A drain removes at most 25 ms in 1.5 s.

**It is not new.** Seeds 1 to 30 of that test have 96 to 139 ms before those changes, and 93 to 138 ms after them, apart from seed 25. The limit on acknowledgments has no effect on it.
A smaller scenario has 24 vehicles with a feed, video and an upload in one cell of 21.6 Mbit/s, and a detour of 10 s. In 240 runs, the feeds' p99 was over 100 ms in the fourth to sixth second after the detour:

| Version | Runs |
| --- | --- |
| Before the changes | 16 |
| After them | 11 |
| With a drain of the baseline's whole elevation, as soon as one drain has lowered it | 8 |

**Fix.** That drain is built. It removes the traced queue, and the test passes unchanged. Its gain over all runs is within the noise of 240, though.

**What remains.** In the traced run, the first drain that lowered the baseline came 3.4 s after the detour's end. A complete fix has to look sooner.
