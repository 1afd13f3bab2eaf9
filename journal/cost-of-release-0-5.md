# What release 0.5 costs, against release 0.4

**Problem.** The goals were 0.6 times release 0.4's CPU time and 0.7 times its memory. [Earlier runs](relay-cost.md#against-release-04) gave 1.07 and 1.14 times,
but without the profile-guided optimization (PGO) that the package has, whose gain nobody had measured. The growth of the memory had no known cause.

## Method

Commit 9d254aeb, built by `scripts/build-optimized`, alternated three times with release 0.4 on an otherwise idle 32-vCPU AMD EPYC virtual machine.
The scenario is `programs/cost.toml`, cut to 26 s with 12 s of warm-up, with `--programs --scale 0.11 --node-count 2 --workers 1`: 265 vehicles. Every run was valid, and verified every byte.
The host was contended during release 0.4's first run.

| Build | Gateways' cores | Their MiB | Connector's cores | Its MiB | Monitor age p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Release 0.4 | 1.89, 1.77, 1.69 | 295, 294, 285 | 0.54, 0.52, 0.52 | 49, 49, 47 | 66.4, 74.2, 41.5 |
| Without PGO | 1.67, 1.64, 1.82 | 332, 333, 332 | 0.48, 0.47, 0.51 | 58, 58, 55 | 41.2, 41.0, 41.0 |
| **With PGO** | 1.56, 1.66, 1.56 | 323, 328, 317 | 0.41, 0.44, 0.41 | 57, 54, 56 | 41.0, 41.1, 41.0 |
| With PGO and Unix services | 1.59, 1.56, 1.53 | 321, 323, 335 | 0.34, 0.33, 0.33 | 53, 53, 51 | 40.9, 40.7, 40.9 |
| With PGO and `MIMALLOC_ALLOW_THP=0` | 1.74, 1.65, 1.91 | 276, 271, 275 | 0.46, 0.44, 0.46 | 30, 30, 30 | 40.9, 41.0, 41.5 |

PGO by itself saves 11% of a gateway's user time and 6% of its total, 14% of a connector's time, and 8 to 20% of an agent's. Without it, this release and 0.4 are within each other's noise.

## The goals

| Measure | Goal | Result | |
| --- | --- | --- | --- |
| Gateway CPU time | 0.6 times | 0.88 times: 5.9 thousandths of a core for each vehicle, or 14 cores for the fleet | Missed |
| The feed's p99.9 age | At most 3 ms more | 41 ms, against 41.5 at best | Met |
| Vehicles on one worker | 240 | 181 with every goal, at a p99.9 of 40.5 ms (0.4: 92.6). At 199 it is 41.5 ms, but the goodput is 82% (0.4: 80 ms and 67%). One run each | Missed |
| Vehicles on one 32-core machine | 1,200 | Under 650: [no run was valid](#one-machine) | Missed |
| Connector CPU time | 0.75 times; 0.5 with Unix services | 0.80; 0.64 | Missed |
| Gateway memory | 0.7 times | 1.10 times | Missed |
| Agent at 5 Mbit/s | 3% of a core | 2.0% in all three runs of `trenza-lab bench --cases agent --duration-s 3` (0.4: 3.7, 2.3, 3.3) | Met |
| The same in `cost.toml`, with lossy links and UDP video | | 3.1 to 3.4% at 4.1 Mbit/s, and 4.3 to 4.7% at 7.6 (0.4: 3.8 to 4.5, and 5.1 to 6.1) | Missed |
| S3, against noq | 2.5 times | 1.58, 1.58, 1.65 (0.4: 1.89, 1.45, 1.51) | Missed |
| S4, against noq | 2 times | 1.54, 1.61, 1.67 (0.4: 1.87, 1.56, 1.56) | Missed |

S3 and S4 run the library inside the lab, which has no PGO. The agent is the package's; the static program for routers, which is optimized for size, was not measured.

## Where the time goes

Shares of the samples of a release build without PGO, with 48 vehicles on a busy virtual machine.

| | Gateway, 0.4 | Gateway | Connector |
| --- | --- | --- | --- |
| Kernel: sockets | 25% | 25% | 30% |
| Kernel: wake-ups and context switches | 12% | 10% | 23% |
| Protocol, with the lookups of streams | 22% | 26% | 13% |
| Resumable streams and relays | 3% | 3% | 11% |
| Cipher | 8% | 6% | 2% |
| Worker and tokio | 7% | 7% | 11% |
| Copies and allocator | 7% | 6% | 3% |
| The store's threads | 13% | 12% | |
| Other | 4% | 5% | 7% |

The kernel, the cipher and the store take 53% of a gateway, or about 3.1 thousandths, and the goal is 3.7. Reaching it would leave a fifth of today's time for the protocol, the worker and the relays.
No function of ours has over 4%, and the hottest instructions of each wait for a cache miss. That is why only a new layout of a connection's state, which was not built, could close the gap.
A connector spends 0.25 of its 0.41 cores in the kernel, mostly on one write and one wake-up for each message. With Unix services, it spends 0.16 of 0.33 there.

## Where the memory goes

One gateway with 160, 181 and 199 vehicles had 173, 189 and 204 MiB, against 154, 161 and 185. Both releases thus take 0.8 MiB for each vehicle, and the fixed part has grown from about 27 to 45 MiB.
Anonymous memory of one gateway with 48 vehicles and without huge pages, in MiB, one run each:

| Traffic | Release 0.4 | This release |
| --- | --- | --- |
| Monitors and commands | 9 | 12 |
| Also 73 status connections for each vehicle | 26 | 31 |
| Also UDP video | 30 | 49 to 54 |
| Also uploads | 38 | 54 |

- **UDP video** was the surprise: 11 MiB with only 10 vehicles. Each new flow and each save copied the table of [source ports](udp-port-ownership.md) into three temporary vectors, of 1.1 to 2.6 MB together,
  on whichever thread it ran, and the allocators kept that memory for each thread.
- **The program's file** has 7 MiB more resident, which the processes of a host share.
- **Huge pages** add 25 MiB to each process in both releases, presumably because each of a gateway's 41 threads has partly used pages of mimalloc. They were the first suspect for the growth, wrongly: it is as large without them.
  They save a tenth of the CPU time, and stay. An arena without huge pages for the threads that are not workers might keep both gains, and was not built.

## Two small changes

Both were in one build without PGO, which alternated with its parent six times as above. One changes only memory and the other only time, so each has its own measure.

| Change | Before | After |
| --- | --- | --- |
| The table of source ports is read in chunks of 8 KiB: the two gateways' MiB | 339, 351, 333, 346, 339, 351 | 338, 343, 330, 335, 334, 335 |
| A connection's stream IDs are in an array of their own, which is prefetched: share of `worker::table` in a gateway's profile | 1.4, 1.4, 1.7% | 1.1, 1.3, 1.2% |
| The same in a connector's | 2.1, 2.6, 2.3% | 1.4, 1.4, 1.5% |

Neither shows in the total CPU time: 1.69 to 1.93 cores before, and 1.59 to 2.06 after, with the profiler running in half of the runs.

**A wrong guess.** Without huge pages, the first change saved 6 to 9 MiB in one gateway, and we expected it to undo most of the growth. With them it saves 4, because the temporary vectors partly lay in pages that were resident anyway.
Of the other 14 MiB, 7 are the program's file, and about 5 appear with the status connections. Their cause was not found.

| Not taken | Why |
| --- | --- |
| A hash table for the protocol's streams | `StreamTable::get_mut` has 1.2% in all, and the peer chooses the keys |
| Store blocks of 1 MiB | 3 to 4% of the CPU time, for about half as much memory again |
| A longer GRO hold, longer polling, and pacing in batches of 5 ms | Each changes the timing of packets, and the first two add 2 to 3 ms to the feed's age. There was no time to repeat the fault scenarios for them |

## One machine

`cost.toml` as above, with three gateways of three workers and a build without PGO; one run each. A run is valid up to a lag of 10 ms.

| Vehicles | Generator's cores; lag p99.9 in ms | Gateways' cores | Monitor age p99.9, ms | Goodput |
| --- | --- | --- | --- | --- |
| 649 | 13.6; 13 | 4.9 | 43 | Every check passed |
| 768 | 16.8; 18 | 6.9 | 85 | 86% |
| 901 | 17.2; 23 | 7.4 | 106 | 53% |
| 1,200 | 18.4; 22 | 7.2 | 307 | 23% |

From 768 vehicles, flows also passed their recovery bounds, and messages were still undelivered after the drain of 4 s. No byte was wrong.
The generator takes 21 thousandths of a core for each vehicle, so 1,200 would need 25 cores for it alone. It was not made cheaper.

## The tunnel

The build with PGO. Median (worst) of five seeds, or of three in the last row.

| Case | Goal | Result | |
| --- | --- | --- | --- |
| A feed while a link fails: worst age | 57 ms | 51.6 (51.9) | Met |
| A feed beside an upload at 3% loss: p99.9 age | 45 ms at 17.3 Mbit/s | 37.7 (37.8) at 17.46 (17.38) | Met |
| The same without rules | 150 ms | 84.6 (100.5) | Met |
| One transfer: share of two links, up; down | 90% | 93.5 (93.4); 93.4 (93.3) | Met |
| The same at 3% loss | 85% | 88.7 (88.5); 90.1 (89.6) | Met |
| Voice lost or late while a link fails | 0.1% | 0 (0) | Met |
| Gbit/s for each core of gateway and connector, up; down | 3.8 | 1.56 (1.37); 1.54 (1.44) | Missed |

In the last case the gateway takes 55% of the time and the connector 45%. Together they spend 33% in the kernel, 24% in the protocol, 14% on copies and allocation, 13% in the cipher, and under 1% in the tunnel's own code.
[The payload passes QUIC three times](ip-tunnel-queues.md#cost), in packets of 1,472 bytes, so the goal would need each pass to reach 11 Gbit/s for each core. S3, which is one pass without a relay or a device, reaches 8 to 9 on this machine.

Other traffic, on two links of 10 Mbit/s with 3% loss, beside a feed. These are three seeds of 20 s, with a build without PGO on a busy machine:

| Traffic | Result | The feed's worst age, ms |
| --- | --- | --- |
| One BBR upload | 16.2 to 16.7 Mbit/s | 39 to 44 |
| 200 CUBIC uploads | 18.2 to 18.4 Mbit/s; Jain's index of 0.99 | 39 to 41 |
| Connections that each fetch 10 kB | Median 75 to 80 ms, worst 205; none failed | 32 to 38 |
| DNS queries from new ports | Median 33 ms, worst 88; none lost | 32 to 37 |

500 vehicles in network namespaces each sent a feed and TCP video, 475 Mbit/s in all, through one gateway and one connector of four workers each. The agents alone took about 13 cores of the same machine,
and its vCPUs waited for the host in all three runs, which used different builds. So the ages are upper bounds, and do not show what the connector can do.

| vCPUs' wait, s | Video, Mbit/s | Feed's age p50, p99, p99.9 in ms | Connector | Gateway |
| --- | --- | --- | --- | --- |
| 36 | 475 | 7, 474, 892 | 1.8 cores, 76 MiB | 3.3 cores, 140 MiB |
| 54, with PGO | 456 | 6, 172, 611 | 1.8 cores, 74 MiB | 3.2 cores, 130 MiB |
| 292 | 249 | 635, 6,212, 20,236 | 1.3 cores, 84 MiB | 2.6 cores, 136 MiB |

The gateway's workers were four fifths busy, which may explain part of the tail. With 40 vehicles, the p99.9 was 23 ms.
