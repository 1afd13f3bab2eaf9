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

## One large upload

The test of a 250 MB upload limited the agent's whole peak to 32 MiB. With the event history, a development build took 33 to 38 MiB, of which 22 to 26 were mapped code that varies with the page cache.
Counting that code as 17 MiB left 16 MiB for data, where the test had left 12.5 when it last passed. The data took 10 to 15 MiB, because only the gateway's window of 16 MiB bounded the bytes in flight.

| Option | Result |
| --- | --- |
| mimalloc's `purge_delay` 0 | Rejected. `VmHWM` fell by 1 MiB, but `RssAnon`, sampled every 2 ms, still reached 9.8 to 12.9 MiB: the kernel records its peak inexactly when pages are freed. It had up to ten times the page faults |
| Drop the start-up's code pages with `madvise` | Not built: the kernel can reclaim them anyway, so only the figure would fall |
| Limit an upload's unacknowledged bytes | Kept, at 2 MiB. On loopback, the data reached 12.4 MiB with 4 MiB, and was 9.8 to 11.2 in 59 of 60 runs with 2 MiB |
| Turn huge pages off before the log's set-up | No effect. The one other run had 12.9 MiB: 30 of 1,000 starts get a huge page in a mapping of 2.25 MiB, which exists before either point. The test discounts that page |

| Limit | 150 MB on links of 100, 50 and 30 Mbit/s with 1% uplink loss, three runs | Data at the peak, MiB | 40 MB on the vehicle's links, one run |
| --- | --- | --- | --- |
| None | 8.5 to 9.5 s | 11.4 to 12.0 | 15.8 s |
| 4 MiB | 8.3 to 9.4 s | 11.9 to 12.5 | 15.6 s |
| 3 MiB | 8.4 to 9.3 s | 10.4 to 11.2 | 15.9 s |
| 2 MiB | 8.5 to 9.4 s | 9.4 to 9.8 | 15.8 s |

These are development builds on a busy machine. The cost is that one upload cannot exceed 2 MiB in a round trip: 168 Mbit/s at 100 ms, and 26 at 650 ms.
The test now limits a development build's data to 12.5 MiB, and a release build's whole peak to 32 as before.
