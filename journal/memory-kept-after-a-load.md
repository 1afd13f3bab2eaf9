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
| `malloc_trim`, a flush of the workers' caches and `mi_collect(true)`; chosen | 502, 111 | 210, 147 | 436, 93 |
| And `mi_collect` on each worker | 488, 113 | 227, 179 | 431, 95 |

**Fix.** The allocator counts its bytes, in batches for each thread and not on the cache's fast path. Once they have been a fifth and 8 MiB below their peak for 2 s, one task returns the free memory.
A fixed period was rejected, because `malloc_trim` holds a heap's lock while it visits every free block.

**Cost.** A release took 25 to 30 ms for 370 MiB of glibc's blocks, in which a worker that needs such a block waits. The flush takes a worker under 1 ms. A feed's slowest round trip meanwhile was 3 to 18 ms on a busy machine.
The middle column keeps 100 MiB beside 11 MiB in use, probably in partly used huge pages.

**Test.** The cases of `tests/processes/limits.rs` that buffer data check the resident size afterwards.
