# The agent's memory with a large spool

**Found by** a run of `ten_thousand_spooled_files_are_saved_in_bounded_memory`, whose limit is 32 MiB, by a model.

MiB for 10,000 files of 4 KiB, in two or three alternating runs on three cores:

| Build | Idle | Peak | Mapped files at the end | Anonymous at the end |
| --- | --- | --- | --- | --- |
| 6fe6360, release | 17 | 28 to 30 | 12 to 13 | 15 to 17 |
| Release | 21 to 23 | 38 to 40 | 16 | 21 to 24 |
| The same with `MIMALLOC_PURGE_DELAY=0` | 21 to 22 | 35 to 37 | 16 to 17 | 16 |
| Dev | 26 to 29 | 41 to 44 | 21 | 19 to 22 |
| Dev, with the attempt below | 25 | 38 to 39 | 19 | 18 to 20 |

**First guess.** About 4 MiB of the growth are pages of a larger program, which the kernel can evict. By the code, the rest comes from records and listings that now have a birth time and a ctime, and from the heaps of the spool's own threads.

**Failed attempt.** The log was rewritten as a stream and without listing the spool, and each scan sorted its listing instead of building a map. That saved about 2 MiB of anonymous memory, which is near the noise.
With an immediate purge as well, a dev build still took 37 to 38. Neither was kept, since they change how records are dropped or how every buffer is freed, and do not clearly reach the limit.

**Partial fix.** The guess had missed the largest part: the tasks of finished uploads were joined only once per scan, and thousands end between two scans.
A peak that an immediate purge did not lower had shown that the memory was live. Peak MiB on two cores and a tmpfs, with [retention](spool-retention.md) except at c840116:

| Build | Peak |
| --- | --- |
| Dev, before | 47 to 53 |
| Dev, with streamed scans and log writes, boxed records, and syncs of at most 512 files | 43 to 45 |
| Dev, also joining tasks as they end | 36 to 38 |
| Release, c840116 and the same, three alternating runs | 41 to 43, and 30.6 to 31.2 |

A copy of the same executable had 2 MiB more mapped code. It took 33 MiB on ext4, against 41 to 44 at c840116, and 34 in one of three runs of the check, so the limit is not yet met reliably.

**Tests.** `ten_thousand_spooled_files_add_at_most_16_mib`. `memory_with_large_backlog` remains the expected failure.
