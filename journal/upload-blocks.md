# The memory and the writes of an upload

**Problem.** The store's threads took 19% of a gateway in `programs/cost.toml`, and the hash only 6. Each 256 KiB cost a wake-up, a copy into an aligned buffer and a write.
On the worker, allocating the blocks of 8 KiB took over 1%, because a store's thread freed them.

| Change | Share of a gateway's profile before | After |
| --- | --- | --- |
| A chunk that has taken under 1 s continues, up to the end of its part: the writes | 2.6% | 1.7% |
| Blocks of 32 KiB are aligned, and written with `pwritev`: the copy | 0.8 to 1.1% | None |
| An attempt that waits for its sender wakes every 3 s instead of every second | Not measured alone | |
| All of them: the threads' context switches a second | 1,100 | 560 |
| All of them: the threads' share | 19% | 12 to 14% |

Each figure is from one profile of 133 vehicles on a busy virtual machine. The last two rows include reads of 512 KiB or 1 MiB, which were not kept.
Syncs, checkpoints, the hash and the read-back are unchanged.

**Cost.** A node holds up to one more second of its uploads' bytes, and 4 MiB of free blocks. A chunk is not extended while the previous one waits, so an upload to a store that hangs holds 1.25 MiB instead of 0.5.
A device that needs addresses aligned to more than 4,096 bytes refuses the write, which is then repeated through the copy.

| Not taken | Why |
| --- | --- |
| Chunks of 1 MiB for every upload | Slow uploads are most of them, and would each hold 0.4 MiB more |
| A pool for the blocks of 8 KiB alone | No gain: the time moved from the allocator to the first write |
| Non-temporal stores into the blocks | The worker took 0.8% less in one run, and 0.9% more in another |
| Reading files back in calls of 1 MiB instead of 256 KiB | 1.8% fell to 0.5, but each concurrent read keeps its buffer, and a slow disk renews a file's mtime less often |
| Fewer checkpoints for fast uploads | About 0.6% by the profile, but a crash would lose more of a file's progress |
