# A gateway's CPU time after release 0.5

**Problem.** A gateway took 5.9 thousandths of a core for each vehicle of `programs/cost.toml`, and twice the floor is 0.78 times that. [Earlier profiles](cost-of-release-0-5.md) blamed
cache misses in a connection's state. The target was **missed**: see [the result](#result).

## Method

One binary took 0.61 to 0.76 cores for the same load on a shared 32-vCPU Xeon virtual machine, and two simultaneous runs differed by up to 13%. Neither shows a gain of 3%.
So a temporary build switched between variants **within one run**, every 40 to 50 ms, and recorded the worker thread's CPU time for each received packet. Each slice is divided by the mean of its neighbours.
Two minutes give each of a dozen variants a standard error of 0.6%. The load is one gateway with one worker and 133 vehicles, or 76,000 packets a second.

The first such runs showed no difference between any variants, not even without prefetching: the driver of the connector's endpoint, on the same thread, was switching too.

| Share of a gateway's samples before | % |
| --- | --- |
| Worker in user space: receiving, with 5 for the cipher | 17 |
| The same: sinks; sending; tasks; the rest | 9; 8; 5; 5 |
| `recvmmsg` | 11 |
| Kernel: sends to vehicles and the connector; video to its service; status to its service | 7; 7; 6 |
| Other system calls of the worker | 4 |
| The store's threads, with 6 for the hash | 19 |

About 7 of the 20 for sends wake the lab's own processes. On this machine, a dependent load takes 37 ns within 4 MiB, and 140 to 250 ns from 16 MiB.

## Kept

Gains are of the worker's thread, which is four fifths of the gateway.

| Change | Its own gain | Cost |
| --- | --- | --- |
| A round reads the general queue up to 384 datagrams instead of 64 | 8.5%. With 256 it was 4.4, and with 512 5.5, in a run on a quieter host | A round is longer, and so is a feed's wait for the next |
| The feed queue is read last | None | None; a sample no longer waits for the general queue's reads |
| The thread sleeps through a long pause | 1.7% with a pause that was 0.3 ms shorter, and 4.6% with one that was 1 ms longer | Services' replies and timers wait for up to 4 ms, as datagrams do |
| The allocator keeps 1,024 freed pages instead of 64 | 2%, with 16 times the limit for all powers of two | Up to 2 MiB for a thread that frees them |
| The entry of the stream that became readable is prefetched, instead of the newest three | 1%, together with a prefetch of each task's future, which was left out | |
| A direct-mapped table of streams, no search of the send queue where its first entry decides, and no visit to the peer's memory account while the usage is constant | Not timed. Their files had 2.6% of the profile, and have 1.6 | 16 bytes for each slot |

[upload-blocks.md](upload-blocks.md) has the store.

- **Rounds** were the surprise, since [gateway-cost.md](gateway-cost.md#other-designs) had found 3% for them. Each round sends a packet to the connector and gets its acknowledgment, wakes each service, and runs
  code that has left the caches. A round is not extended while feeds have a backlog or handshakes wait, because both get their share for each round, nor on a worker with few connections, whose one transfer must stay in the cache.
- **Sleeping** was [given up once](worker-batching.md#a-pause-that-follows-the-load) for the sake of the application's tasks. It now needs a busy worker that sends only small packets.
  A backlog's connections to a service open one after the other, and each step would wait for a pause, so each new stream keeps the thread awake for 20 ms.

## Rejected

| Change | Worker's time | Note |
| --- | --- | --- |
| Writes to services wait for 8 ms; for 16 | -1.3%; -1.9% | Beside the longer rounds. A reset could overtake acknowledged bytes |
| Pauses of 3 ms instead of 2.1 | -1.1% | Part of the quiet comparison below, and left out for the feed's age |
| Pauses of 4.5 ms; the general queue only every 8 ms | -0.3%; +1.9% | Beside the first row's 8 ms |
| Caches of 16 and 512 expanded keys; 512 header keys too | +1.2%, +0.3%; +0.9% | Expansions take 3%, and a cold key costs the same |
| Omitting a connection's cold fields from the prefetch for stream data | 0 | |
| Prefetching into the second-level cache only | +1.5% | |
| Prefetching backup links and idle paths; acknowledged streams | +1.5%; +0.5% | |
| No deferral of an upload's bytes until its acknowledgment; of any bytes | -0.9% and +1.9% in two runs; +1.7% | |
| Acknowledgments leave 25 ms early instead of 12 | +1.5% | |
| The arguments of `recvmmsg` are kept; with `SIOCGSTAMPNS` instead of a timestamp on each datagram | -0.5%; +0.3% | |
| No `sock_diag` check after a service's reply | -1.2% | It [tells an abort from a close](response-before-a-reset.md) |

**A wrong guess.** A compact layout of a connection was expected to close the gap. With all prefetching turned off, the worker is only 4.5% slower, and the prefetches themselves take 3% of the profile.
A layout with half of the cache lines would thus save about 1.5%, and was not built.

## Result

Release builds without PGO, alternating on an otherwise idle 32-vCPU AMD EPYC virtual machine. The scenario is cut to 36 s with 14 s of warm-up, with `--programs --scale 0.11 --node-count 2 --workers 1`.
Every run was valid, and verified every byte. This build still had pauses of 3 ms, read-backs of 512 KiB and the prefetch of each task's future, and slept beside new streams too.

| | Gateways' cores | Their MiB | Connector's cores | Monitor age p50; p99.9, ms |
| --- | --- | --- | --- | --- |
| Release 0.5 | 1.76, 1.57, 1.61 | 327, 326, 331 | 0.48, 0.44, 0.45 | 22.4; 40.9, 40.9, 41.0 |
| With the changes | 1.42, 1.44, 1.42 | 341, 344, 344 | 0.38, 0.38, 0.37 | 24.1; 42.7, 43.2, 42.8 |

That is 0.88 times by the medians, and 0.84 for the connector. The fixes between release 0.5 and these changes cost 0.93, 1.03 and 1.13 times in three simultaneous pairs on the shared machine, which is within its noise.

The kept changes, with the release's others until commit f44f79c7, in the same way. `node_faults` ran whole, with `--programs --scale 0.22 --node-count 4`. Every run was valid and passed its checks.

| | Gateways' cores | Their MiB | Connectors' cores | Monitor age p50; p99.9; worst, ms |
| --- | --- | --- | --- | --- |
| `cost`, release 0.5 | 1.67, 1.69, 1.66 | 326, 336, 328 | 0.47, 0.48, 0.45 | 22.5; 40.8, 41.1, 40.8; 101, 87, 90 |
| `cost`, f44f79c7 | 1.62, 1.40, 1.50 | 338, 345, 351 | 0.41, 0.37, 0.37 | 23.8; 42.3, 42.1, 42.3; 94, 93, 96 |
| `node_faults`, release 0.5 | 4.62, 4.56, 4.78 | 967, 968, 962 | 1.31, 1.32, 1.34 | 23.9; 62.5, 65.2, 63.0; 222, 313, 227 |
| `node_faults`, f44f79c7 | 4.18, 4.10, 4.19 | 1,024, 1,029, 1,028 | 1.15, 1.16, 1.18 | 24.2; 65.3, 71.5, 66.6; 208, 207, 205 |

Gateways take **0.90 times** in both. The p99.9 of `node_faults` is 3.6 ms higher by the medians. Which change causes that was not measured; the thread's sleep is a suspect.

## What stands in the way

After these changes, the worker's system calls take 32% of a gateway's profile, the cipher 9% and the store 13%. The other 46% would have to shrink by over a quarter, and none of its functions has over 1.8% of the samples.
Every further change that was tried gained under 2%, and those that gained anything add delay or remove a check.
