# Gateways and connectors kept their peak memory

**Found by** an independent check of limits, by a model: 862 and 932 MiB after 12,000 blocked connections had ended.

**Cause.** Nothing leaked. A connector's stream buffers come from glibc, which returns only the end of a heap. A gateway's pages come from mimalloc, which purges only while it allocates,
and each block in a worker's cache keeps a whole page.

Resident MiB at the peak, and 16 s after the connections' reset, in the second of two rounds. The processes start with 30 to 46 MiB.

| Variant | Connector, 4,800 blocked connections | Its gateway | Gateway, 720 blocked direct connections |
| --- | --- | --- | --- |
| Before | 556, 553 | 278, 278 | 422, 418 |
| `malloc_trim` | 488, 123 | 218, 197 | 449, 442 |
| And `mi_collect(false)` on another thread | 466, 121 | 235, 229 | 480, 177 |
| `malloc_trim`, a flush of the workers' caches and `mi_collect(true)` | 502, 111 | 210, 147 | 436, 93 |
| That, and `mi_collect` on each worker | 488, 113 | 227, 179 | 431, 95 |
| That without the workers' `mi_collect`, and with small pages; chosen | 478, 59 | 187, 60 | 432, 55 |

**Fix.** The allocator counts its bytes, in batches for each thread and not on the cache's fast path. Once they have been a fifth and 8 MiB below their peak for 2 s, one task returns the free memory.
A fixed period was rejected, because `malloc_trim` holds a heap's lock while it visits every free block.

That alone left a connector at 260 MiB with 6 in use after a backlog of messages: mimalloc purges only whole huge pages, and each had a block in use. With purges of 64 KiB, khugepaged refilled 12 MiB in 8 s.
So below a quarter of the highest usage, and 32 MiB under it, the arenas also lose `MADV_HUGEPAGE` until half of that usage returns. After a backlog of 18,000 messages, a connector then falls from 163 to 65 MiB.
`PR_SET_THP_DISABLE` was rejected, because a connector's successor would inherit it.

**After an outage of the fleet.** In one run each of `scenarios/programs/main_job.toml --programs --scale 0.05`, the gateways grew by 100 MiB with release 0.5 and by 118 before this fix, and kept it. With the fix, they grew by 127 and kept 65 while uploads still caught up.
The difference at full size, 0.45 MiB for each vehicle, matches [the longer chunks](upload-blocks.md) of an upload that catches up. That was not traced, and no full-size run has been repeated.

**Cost.** A release took 25 to 30 ms for 370 MiB of glibc's blocks, in which a worker that needs such a block waits. The flush takes a worker under 1 ms. A feed's slowest round trip meanwhile was 3 to 18 ms on a busy machine.
Small pages cost [up to a tenth more CPU time](connection-memory.md), in a process that has lost three quarters of its load.

**Test.** The cases of `tests/processes/limits.rs` that buffer data check the resident size afterwards.
