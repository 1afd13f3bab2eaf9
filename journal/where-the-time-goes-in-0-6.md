# Where the main job's time goes, in release 0.6

## The question

Are the tails of [the first table](where-the-time-goes-before-0-6.md) gone at full size: the failover of a feed that loses both gateways, direct connections after a crash, goodput after a restart, and the return from an outage?
One machine cannot answer that. It drives at most a quarter of the fleet, and it showed neither the seconds at the crash nor the loss of goodput, which need 24 gateways of unequal speed.

## The answer

The seconds at a crash are gone, and so is half of the wait after an outage. Goodput stays at 98 to 99.7% where the cluster has room. The feed's p99.9 in steady state is still that of the hosts.
**All five runs are invalid:** the generators lagged by 21 to 23 ms at p99.9, against a limit of 10. No run lost, repeated or altered a byte, or closed a connection without a crash.

They are runs of `scenarios/hosts/main_job_24.toml` with release builds, without PGO, on two sets of virtual machines. Each gateway had its own store.

| Hosts | Gateways | Runs, in order | Withheld from the gateways |
| --- | --- | --- | --- |
| Large: 408 vCPUs | 8 vCPUs, 3 workers | 0.6 (13f4202d), 0.5, and 0.6 again with one connector's host replaced | 19 to 24 of 192 vCPUs |
| Small: 304 vCPUs, overloaded by the crash | 5 vCPUs, 2 workers | An early 0.6 (e34cc6be), and 0.5 | 25 to 27 of 120 |

## Phases

Each cell has half of the vehicles, 90% and the last. [The first table](where-the-time-goes-before-0-6.md#phases) derives the limits.

| Phase | Limit | Large, 0.5 | Large, 0.6 | Large, 0.6 again | Small, 0.5 | Small, early 0.6 |
| --- | --- | --- | --- | --- | --- | --- |
| The first sample's age, ms | 80 | 194, 367, 1,085 | 186, 298, 715 | 180, 293, 1,374 | 186, 326, 960 | 202, 356, 1,084 |
| A NAT reboots: worst age, ms | 30 | 64, 119, 434 | 57, 311, 562 | 65, 120, 439 | 75, 215, 495 | 91, 159, 309 |
| A gateway pauses: worst age, ms | 105 | 53, 112, 715 | 83, 201, 429 | 59, 164, 363 | 96, 214, 1,744 | 85, 176, 1,521 |
| Eight crash: worst age of their feeds, ms | 105; 200 | 201, 701, 2,137 | 265, 410, 830 | 214, 403, 949 | 305, 1,802, 2,489 | 246, 756, 1,317 |
| Feeds over 1,090 ms then | 0 | 33 | 0 | 0 | 179 | 5 |
| Direct connections deliver again, s | 2.1 | 3.5, 4.2, 4.9 | 2.5, 2.7, 3.1 | 2.4, 2.7, 3.1 | 5.8, 7.8, 10.0 | 3.1, 3.7, 6.0 |
| Feeds are under 1.1 s old after the outage, s | 0.12 | 0.77, 1.38, 1.83 | 0.53, 0.95, 1.18 | 0.46, 0.60, 1.61 | 0.94, 1.65, 4.53 | 0.87, 1.24, 2.31 |

| Measure | Large, 0.5 | Large, 0.6 | Large, 0.6 again | Small, 0.5 | Small, early 0.6 |
| --- | --- | --- | --- | --- | --- |
| Age in steady state: typical, p99, p99.9, ms | 34, 93, 189 | 31, 286, **576** | 29, 98, 213 | 31, 129, 211 | 34, 140, 229 |
| Plain UDP p99.9 to gateways; to connectors | 78; 56 | 74; 130 | 86; 18 | 145; 43 | 90; 66 |
| p99.9 until the outage, faults included | 438 | **926** | 216 | 511 | 225 |
| Goodput in %: steady, crash, restart, after the outage | 99.8, 99.5, 100, 96.3 | 99.9, 99.5, 99.7, 99.1 | 98.3, 97.7, 98.2, 98.1 | 84, 60, 65, 58 | 97, 68, 85, 82 |
| Stalls of any flow past the bound | 99 | 5 | 256 | 25,220 | 11,091 |
| The slowest flow's wait after the crash, s | 9.4 | **21** | **124** | To the end | 67 |
| Gateways' cores; the floor is 5.5 | 25.9 | 24.5 | 24.8 | 26.9 | 28.7 |
| Their MiB: steady; after the outage | 6,160; 7,577 | 5,961; 8,681 | 5,865; 8,490 | 5,864; 6,990 | 5,354; 6,574 |

## What the machines did

In the last large run's steady state, a gateway's worker computed or sent for 24% of the time, 44% of that in the kernel. It waited for a core for 5%, and for packets for 71%. The stores' threads took 1.8 cores.
The connectors took 3.7 cores, 55% in the kernel, and waited for a core for 1.4.

## Why the last were last

- **In steady state: a slower machine.** In the first large run of 0.6, one connector's host lost 4.0 of its 6 vCPUs, and the tail was in about a quarter of the feeds. With that host replaced, p99.9 fell from 576 to 213 ms.
  It lost 2.7 vCPUs during the run of 0.5, so these runs do not show whether 0.6 bears a starved connector worse. Nothing moves a feed off a slow connector.
- **At the crash: probably the feeds that must dial,** beside hosts that stall for up to 200 ms. About 110 of 845 still pass 400 ms. A reported queue lengthens their timeouts, since they would otherwise add to an overload. Simulation shows the same: 0.3 s among prompt gateways, and 0.9 s among stalling ones.
- **Direct connections wait for the verdict's 2 s,** which a pause of 1.5 s requires, and then for their own 73 handshakes with the services.
- **After the outage: busy machines.** The protocol takes 0.23 s in simulation. In the early run, the gateways' main runtime also took three times its usual CPU time, probably to replicate the vehicles' events.
- **The slowest flows after the crash are uploads.** They wait longer than with 0.5 on the large hosts, and the gateways keep 1 GiB more after the outage. Neither is traced.

## On one machine

`scenarios/programs/main_job.toml --programs --scale 0.125 --workers 1` on 32 otherwise idle vCPUs: 301 vehicles, and release 0.5 alternating with 5df2c1e9. All six runs are valid.

| Measure | Release 0.5 | Release 0.6 |
| --- | --- | --- |
| p99.9 age in steady state, ms | 42.6, 42.4, 42.3 | 43.0, 43.0, 42.7 |
| p99.9 age from 20 to 120 s, through the NAT's reboot, the pause and the crash | 55.8, 47.6, 56.4 | **58.6, 59.0, 60.3** |
| Worst age at the crash | 389, 511, 509 | 358, 348, 354 |
| Half of the direct connections deliver again, s | 3.33, 2.97, 2.98 | 2.39, 2.44, 2.39 |
| The last | 3.79, 3.29, 3.40 | 2.66, 2.73, 2.74 |
| Half of the feeds are current after the outage, ms | 342, 346, 340 | 245, 251, 250 |
| 99% | 559, 612, 574 | 450, 497, 440 |
| The last sample over 250 ms old after the outage, s | 0.59, 0.65, 0.70 | 0.51, **2.66, 2.98** |
| Stalls past the bound | 0, 2, 1 | 0, 0, 0 |
| Gateways' cores | 2.69, 2.20, 2.35 | 2.26, 2.21, 2.14 |

**The worst cases are shorter, but the p99.9 through faults is 3 ms higher,** here and in `node_faults` (65.3, 71.5 and 66.6 ms against 62.5, 65.2 and 63.0). The cause is not isolated.
The candidates are [the workers' longer rounds and sleep](worker-rounds.md), and [the longer timeouts beside a busy gateway](cost-of-a-rebinding.md).
Switching them off did not show which. These are p99.9 ages in ms of `node_faults` cut to 72 s, where the faults weigh more, on an idle machine. All runs are valid, and one of the last row failed a promise.

| Build | Three runs |
| --- | --- |
| Release 0.5 | 112.5, 112.5, 111.9 |
| 73c4e8dd | 117.2, 115.1, 109.2 |
| Without the sleep | 116.7, 113.0, 110.4 |
| Without holding a reported delay, except in a storm of rebindings | 112.6, 112.2, 123.5 |
| Without the sleep and the longer rounds | 116.0, 110.5, 115.9 |

The variants differ by less than the runs of one.

After the fixes of stalls and limits (6a949f85), the whole `node_faults` had a p99.9 of **68.8, 86.3 and 73.9 ms**, against 68.0, 58.3 and 61.8 for release 0.5 in alternating valid runs, with no stall.
That widens the gap from 3 to 12 ms at the median. A shorter run places the difference in [the reconnections after the crash](reconnect-burst-delays-feeds.md). Unlimited `nat_reboot` had no stall in those runs, and took 6.1 to 6.4 cores against 6.6 to 7.3; one run of release 0.5 was invalid.
The late samples 3 s after the outage are not traced either.

Full-size `nat_reboot` on 13f4202d, pinned to 1.31 times its steady CPU time, was valid and had no stall.
Twelve scenarios of the fleet hold every promise in simulation on 0.5 and 0.6, six of them at a scale of 0.01 to 0.1.

## Random schedules

`trenza-lab explore --first-seed 1510000000 --count 10000` fails 32 schedules on 13f4202d, and 42 on release 0.5. All 32 are stalls; one of 0.5's is a close in an outage.
