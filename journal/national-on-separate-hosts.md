# A national fleet on separate hosts

## The question

Do the shipped programs hold `national` at full size (8,000 vehicles, 160,000 connections) on separate hosts, with 20 ms between two sites,
through a site's power loss and a partition between the sites?

One machine cannot answer it. On 32 vCPUs the largest valid run with the programs has 800 vehicles, and one with 1,200 is invalid. The full size passes every check
in virtual time, but a simulated node has no CPU limit, no kernel, no connector and no disk, so that says nothing about the surviving site's load.
Only separate hosts lose their unsynced writes, and go silent without a reset.

A plain UDP flow runs beside the load, because the hosts' network added 24 to 341 ms at p99.9 to earlier runs (`earlier-lab-runs.md`).

## The answer

**It was not shown, and both full-size runs were invalid.** Their load generators lagged by 17.6 and 13.5 ms at p99.9, against a limit of 10, because their hosts withheld CPU time.
In both, no byte was wrong, lost or repeated, and no feed was reset unless its connector lost power. But the recovery bound was passed 7 and 385 times, and every goal for the age was missed.

The network alone took about 140 ms at p99.9, so these hosts cannot test a goal of 100 ms. It does not explain the feeds that stopped for 1.1 to 1.6 s at a fault.

## Method

`scenarios/hosts/national_64.toml` with `trenza-lab hosts prepare --programs --real-sites`, on a release build of fa4e1fb2 without PGO, and the generators' ports of ff669a43. Its first 140 s are `national` on 64 gateways instead of 20.
A host's network carries about 110,000 packets a second, and the surviving site must take 2.2 million.

| Role | Hosts | vCPUs each | Settings |
| --- | --- | --- | --- |
| Gateways | 32 in each site | 5 | 3 workers; a store and a state directory on a disk that loses unsynced writes |
| Connectors | 4 in each site | 8 | Defaults |
| Load generators | 40 in run 2, and 32 in run 3 | 8 | Two shares of 3 threads; socket buffers of 4 MiB; records in memory |

They are AMD EPYC virtual machines on shared hardware, whose speeds differ by up to a factor of 2. Their traffic passes through tunnels on their own cores, at an MTU of 1,500.
I started 140, and kept the 112 with the least steal time under a synthetic load. Clocks were set before each run, and differed by up to 10 ms at its end, which is part of each age and one-way delay.

| Time | Fault |
| --- | --- |
| 70 to 115 s | The eastern gateways are cut off, and lose power 1.5 s later. A carrier's NAT reboots at 95 s |
| 155 to 170 s | The sites are partitioned. Vehicles reach both |
| 190 to 220 s | The western gateways and connectors are cut off, and lose power |

A cut takes about 0.25 s to reach all hosts, which can add that much to a gap. For the plain flow, each generator sent 160 bytes every 10 ms to the gateways' hosts in turn,
and each of those to the connectors' hosts. Both ends had real-time priority.

## Results

Each cell has run 2, then run 3. Times are in ms.

| | No fault, 50 to 65 s | `national`, 50 to 140 s | Partition, 140 to 185 s | Whole site, 185 to 225 s |
| --- | --- | --- | --- | --- |
| Feed's age, p99 | 148, 77 | 128, 131 | 71, 83 | |
| p99.9 | 291, 147 | **242, 365**; the goal is 100 | 132, 199 | 2,536, 2,458 |
| Worst | 848, 399 | **1,204, 1,473** | **1,488, 1,607** | **3,153, 4,277**; the goal is 3,000 |
| Longest gap; the bound is 1,120 while the connector lives | | **1,180, 1,123** | **1,474, 1,591** | 3,015, 4,190 |
| Stalls of any flow past the bound | | **3, 105** | **3, 2** | **1, 278** |
| Plain UDP to a gateway, one way: p99 | 73, 35 | 60, 54 | 29, 38 | 65, 73 |
| p99.9 | 156, 89 | 139, 142 | 72, 110 | 145, 158 |
| Worst | 264, 171 | 505, 392 | 217, 269 | 343, 345 |
| Plain UDP to a connector in the same site, p99.9 | 37, 34 | 52, 43 | 40, 35 | 48, 68 |

The median age was 34 ms. The median RTT between the sites was 22 ms. In `national`'s period, p99.99 was 426 and 692 ms against 250, and the longest time without a gateway 8.0 and 18.9 s against 10.

| Promise, over the whole run | Run 2 | Run 3 |
| --- | --- | --- |
| Integrity errors, unexpected closes, falsely saved bytes, unreported crashes, undelivered messages | 0 | 0 |
| Amplification, at most 3 | 3.0 | 3.0 |
| Stalls past the bound, and the highest ratio to it | **7**; 2.8 | **385**; 3.7 |

| The higher of both runs | Gateways | Connectors |
| --- | --- | --- |
| No fault | 51 cores, 18.0 GiB | 12.5 cores, 0.8 GiB |
| 3 to 10 s after the gateways' power loss | 58 cores, 12.3 GiB on 32 | 14.9 cores, 0.8 GiB |
| 3 to 10 s after the whole site's | 67 cores, 14.1 GiB on 32 | 11.0 cores, 0.6 GiB on 4 |
| Peak memory | 22.6 GiB | 0.8 GiB |

The gateways received 1.7 million packets a second and sent 0.5 million. Their sockets dropped none, and the network lost up to 0.1% of the plain flow. The 64 processes hold 6.6 GiB before any vehicle connects, so fewer would cost less.
The generators took about 100 cores. All runs together, with the selection of hosts, took 318 core-hours.

## Causes of the misses

- **The age without a fault is mostly the hosts'.** It already misses the goals, and rises and falls with the plain flow's delay. The emulated link adds about 20 ms.
- **Run 3's stalls gather on two slow hosts.** Of the first 20 after the first power loss, 18 were of vehicles on one surviving gateway. Its host had 3 of 5 cores of steal time, and plain UDP to it took 41 ms at the median.
  After the second, 11 of the first 20 were on another such host. The report lists only 20, so the rest are not attributed.
- **A few feeds fail over slowly, and I do not know why.** At the first power loss, 438 and 484 gaps were over 250 ms, among about 2,000 feeds that moved. In run 2, 19 of the 20 longest, of 0.8 to 1.2 s, came from one
  gateway whose host had 2 cores of steal time before it failed. At the partition, two feeds in each run stopped for 1.4 to 1.6 s, and most of the next longest for about 0.5 s.

My guess for the last was the limit on needless comparisons in `resumable/stream/hedges.rs`, which delays a hedge by 500 ms after a gateway has often been late. I could not confirm it on one machine:

| Before a node's crash | Longest gap, simulated with 200 feeds | With the programs and 40 feeds; all invalid |
| --- | --- | --- |
| Nothing | 172 ms | 186 ms |
| Pauses of 50 to 200 ms, every 120 to 400 ms | 70 to 173 ms | 165 to 197 ms |
| Links with a jitter of 40, 80 and 150 ms | 217, 280, 415 ms | 279 ms at 80 |

## What went wrong before

| Run | Outcome | Change |
| --- | --- | --- |
| Trial: 1,000 vehicles, 8 gateways, 9d254aeb | Invalid: a lag of 20.6 ms, and 155 drops in the generators. Every promise held, with a p99.9 of 186 ms and one gap of 965 ms in `national`'s period | Larger socket buffers, and hosts selected by steal time |
| 1 | No records. Every generator ran out of its 16,384 ephemeral ports after the first power loss, and the faults came 27 s late | Mappings for different nodes share a port, so a host uses about 1,500 |
| 2 | Invalid: 8 of 40 generators lagged by 13 to 51 ms | Those 8 were removed |
| 3 | Invalid: 18 of the 64 shares lagged by 10 to 48 ms | None; it was the last |

The trial could not show the lack of ports, because an emulated NAT takes one for each link and gateway, and it had only 8 gateways. Run 1 had about 80 for each vehicle,
which suggests that a vehicle dials about 20 of the 64 gateways after a site's loss; I did not count the dials. A trial should keep the number of gateways, and reduce only the vehicles.

I expected steal time to be a lasting property of a host, because it was for minutes in the trial. It is not: a generator with 63% in one sample of run 1 was among the best in run 2.
A valid run needs dedicated cores.

## In virtual time

The full size did not finish within 15 minutes on three cores of a busy machine, so it was not repeated on this build. `standby-in-another-site.md` has an earlier one, which passed every check.
At scale 0.02, 9d254aeb passes every check, with ages of 23, 38 and 145 ms at p99, p99.9 and p99.99.
