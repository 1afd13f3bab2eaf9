# Runs of the lab on earlier builds

The manual gives only each figure's latest value. These are the runs before that, with the invalid ones.

## The library

These are the library's figures, of a release build of commit 973b07a unless another is named. Those of the gateway are with the runs on several hosts.

One real-time run of each row with `trenza-lab run scenarios/NAME.toml --scale F`, on AMD EPYC virtual machines: Zen 5 with 8 vCPUs, or Zen 3 with 32 and `--tun`.
All are valid, and every promise holds. The age covers the whole run, faults included.

| Scenario | Scale | vCPUs | Uplink packets/s | Monitor age p99.9 | Backend cores, memory | Generator cores | Missed goals |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `slow_satellite` | 1 | 8 | 2,600 | | 0.17, 26 MiB | 0.2 | none |
| `path_churn` | 1 | 8 | 40,000 | 59 ms | 0.83, 168 MiB | 1.7 | none |
| `crowded_cell` | 1 | 8 | 6,200 | 97 ms | 0.38, 45 MiB | 0.9 | none |
| `weak_links` | 1 | 8 | 46,000 | 475 to 653 ms in the four groups with that goal; 21 s over all vehicles | 0.76, 136 MiB | 2.0 | none |
| `nat_reboot` | 0.6 | 32 | 227,000 | 81 ms; 43 ms with two links | 4.2, 1,142 MiB | 6.7 | none |
| `node_faults` | 0.6 | 32 | 855,000 | 79 ms | 6.7, 1,133 MiB | 14.2 | none |
| `peak` | 0.75 | 32 | 1,050,000 | 82 ms | 8.4, 1,373 MiB | 17.4 | CPU; all flows are back 12.8 s after the crash, against 10; 96% of the load is delivered after it, against 99% |
| `peak_uniform` | 0.45 | 32 | 738,000 | 41 ms | 7.6, 782 MiB | 17.4 | none |

The goals for CPU are those of the whole fleet, so a scaled run does not show that they are met. Extrapolated, that Zen 3 machine misses both:
`peak` would take 10.8 cores before the crash against 7, and `peak_uniform` 16.8 against 14. Zen 5 needs about 20 to 35% less.

The last three rows are scaled because, at full size, the generator leaves the backend too few of 32 vCPUs. Several hosts carry more.

`nat_reboot` at full size takes 14.5 of 32 vCPUs on average. **It can saturate a smaller or slower machine**, while the vehicles connect and at a rebinding. The run is then invalid, and flows may stall.
At commit 6558d14, whose feeds had no standby connection, the full size was valid on 32 Zen 5 vCPUs, with 20% fewer packets and under half the memory for each vehicle.

In simulation, all eight scenarios at full size keep every promise and meet every goal but those for CPU, which it cannot measure. Each of the three largest takes 7 to 10 minutes on 8 vCPUs.

| Simulated at full size | Monitor age p99.9 | Monitors, and all flows back after the crash | Nodes' heap |
| --- | --- | --- | --- |
| `path_churn` | 56 ms | | 117 MiB |
| `crowded_cell` | 218 ms, against a goal of 220 | | 14 MiB |
| `weak_links` | 489 to 614 ms in the four groups | | 85 MiB |
| `nat_reboot` | 75 ms; 41 ms with two links | | 1,345 MiB |
| `node_faults` | 58 ms | 0.19 s, 6.1 s | 1,364 MiB |
| `peak` | 37 ms | 0.23 s, 6.0 s | 1,335 MiB |
| `peak_uniform` | 37 ms | | 1,279 MiB |

**Redundancy.** Copies and repetitions are 1.7% of the payload that the vehicles of `peak` send.

**NAT reboot.** All 480 rebindings of a bulk flow at scale 0.6 are back at 90% of their rate within 6 RTT; the median is 2.5 RTT
and p99 4.6. The plot is from the simulation, with `--plot`; the NAT changes at 45 to 47 s and 65 to 67 s.

![Summed rate of the bulk flows in nat_reboot](nat-reboot.svg)

### Cost for each vehicle

The backend's cost for each vehicle of `peak`, with the CPU time taken before the crash. Deployment has the sizing rule.

| Vehicles | Thousandths of a core | Peak memory |
| --- | --- | --- |
| 320 (Zen 5; one node) | 3.5 | 0.70 MiB |
| 1,800 (Zen 3) | 4.5 | 0.76 MiB |

### Long runs

These figures are of commit 6558d14.

`soak` runs the fleet of `peak` for 30 minutes, with faults at random vehicles and times and three node crashes. At `--scale 0.7 --tun` on 32 vCPUs
the run is valid, every promise holds, and the nodes' resident memory peaks at 1,227, 1,233 and 1,238 MiB in its thirds.

In simulation, `churn_day` closes no healthy path and the node's heap does not grow after the first hour. Nor does it in
`churn_day_id_loss`, which drops half of the packets that issue or retire connection IDs. `idle_day` uses 0.68 MB of metered data.

## The programs on one machine

Figures without a commit are of 6fe6360 or an earlier one.

The feed's worst age in ms, over seeds 1 to 3 of `trenza-lab run scenarios/programs/NAME.toml --programs --agent-process-count 3`, on an idle 6-vCPU AMD EPYC virtual machine.
Every run is valid, with no reset and no byte lost or repeated. Several hosts has the whole fleet.

| Scenario | To the service | To the vehicle | Goal |
| --- | --- | --- | --- |
| `g1_gateway_crash` | 171 to 193 | 115 to 128 | 200 |
| `g2_gateway_pause` | 168 to 171 | 108 to 112 | 200 |
| `g3_rolling_upgrade` | 40 to 92 | 34 to 76 | 100 |
| `w1_slow_link`; its median | 640 to 817; 382 | 520 to 621; 384 | 1,000; 400 |
| `w2_lossy_link`; its median | 613 to 661; 324 | 459 to 575; 316 | 1,000; 400 |

### Node faults on one machine

Release builds of 0761e56f and c840116 on a 32-vCPU AMD EPYC virtual machine, with `trenza-lab run SCENARIO --programs --store-directory /dev/shm` and BBR as the kernel's TCP.
Each row is one run. `national` ran alone, and the others four or five at a time; an invalid run's generator lagged by 11 to 26 ms at p99.9.

| Scenario; vehicles | Variant | Valid | Feed's age p99, p99.9, worst in ms | Failed checks |
| --- | --- | --- | --- | --- |
| `node_faults`; 120 | | Yes | 32, 65, 207 | None |
| | c840116 | Yes | 32, 65, 276 | None |
| `node_faults`; 96 | All classes in the tunnel | Yes | 34, 73, 312 | The goal for wire overhead: 1.215 against 1.2 |
| `site_loss`; 240 | Seed 2 | Yes | 56, 132, 468 | None; the worst age at the crash is 224 ms |
| | | No | 121, 511, 1,038 | All three goals; 430 ms at the crash |
| | No `node_sites` | No | 119, 982, 1,918 | **70 stalls past the bound**, the gap, and the goals |
| | No `node_sites`, c840116 | No | 140, 1,140, 1,921 | 110 stalls, the gap, and the goals |
| | Seed 2, feeds and commands in the tunnel | No | 58, 132, 362 | None; 212 ms at the crash |
| | All classes in the tunnel | No | 8,532, 11,558, 17,989 | **2,083 stalls**; the listed ones last from the start to 24 s. The cause is unknown |
| `saturated_upgrade`; 18 | | Yes | 701, 1,274, 1,924 | One upload stalls; **p99.9 is 1,010 ms in the upgrades** and 1,606 ms at the crash |
| | c840116 | Yes | 388, 626, 916 | One stall; 669 ms in the upgrades, and a passing 483 ms at the crash |
| `national`; 800 | Scale 0.1 | Yes | 33, 57, 220 | None. Gateways take 3.8 cores and 1,783 MiB, and connectors 1.5 cores and 192 MiB |
| `national`; 1,200 | Scale 0.15 | No | 73, 188, 413 | The three goals for age |

At 6fe6360, `node_faults --workers 2 --threads 21 --scale 0.27 --node-count 4` ran alone on that machine, and passed every check: p99.9 was 83 to 96 ms, and the gateways took 4.4 cores and 601 MiB.

### Thirty minutes

`soak` has the peak's traffic, with random faults of links, NATs and vehicles, and three gateway crashes. Both runs used `trenza-lab hosts` and earlier builds, and are valid. Neither reset a monitor or lost a message.
**No run was near the whole fleet's size**, but the first gave each gateway the 90 to 120 vehicles that it has in the full-size runs.

| | 361 vehicles, 4 gateways, 8 hosts | 96 vehicles, 3 gateways, one host |
| --- | --- | --- |
| Gateways' MiB after 3, 9, 15, 21 and 27 minutes | 510, 535, 539, 555, 552 | 227, 246, 241, 244, 243 |
| Connector's memory throughout | 45 MiB | 37 MiB |
| Monitor age p99, p99.9 | 101, 239 ms | 42, 65 ms |
| Stalls past the bound | **36**, by up to 11% | 0 |
| Other promises | **Amplification failed**, because that build's lab reused a crashed vehicle's port. It has not been repeated at that size | All held |

The report lists 20 of the 36 stalls. They are status and video flows at two moments, each time from one generator host only, which suggests that host or its tunnel.

## Several hosts

AMD EPYC virtual machines with 5 to 8 vCPUs and an MTU of 1,500 bytes, whose speeds differ by up to a factor of 2. Clocks were set before the runs. All figures are of commit 6fe6360 or an earlier one.

**The network is made of tunnels that run on the machines' own cores, and its delay is part of every age below.** During `node_faults_24`, plain UDP datagrams from each of the 18 generators to a gateway
took 7 to 125 ms at p99, and 24 to 341 ms at p99.9. On one machine, without tunnels, a quarter of the fleet meets every goal.

### The shipped programs

Monitors and commands go through connectors, and each gateway's host has a store of its own. The scenarios are in `scenarios/hosts/`, and have the traffic of `peak`:

| Scenario | Faults |
| --- | --- |
| `programs_3`, `programs_12` | One gateway loses power, another is partitioned for 15 s, and then all are upgraded in turn. Files are a tenth of the size |
| `node_faults_24` | Each fault of `node_faults` hits eight gateways in turn, so a third of the fleet has it |
| `peak_24` | Eight gateways crash together, so about 30% of their vehicles lose the standby too |

The whole fleet, with its 180,000 connections, ran on 24 gateways because a host's tunnel carries about 110,000 packets a second. The limit of 20,000 descriptors for a process would require 12.
Each column is one run, and all but `programs_12` are valid. In each, **no monitor was reset and no sample lost or repeated**. Missed goals are bold.

| | `programs_3` | `programs_12`, **invalid** | `node_faults_24` | `peak_24` |
| --- | --- | --- | --- | --- |
| Vehicles; gateways of 2 workers; connectors | 169; 3; 1 | 960; 12; 1 | 2,400; 24; 2 | 2,400; 24; 2 |
| Packets/s | 101,000 | 569,000 | 1,443,000 | 1,401,000 |
| Gateways before the first fault; the fleet's goal is 12 cores and 3 GiB | 1.6 cores, 290 MiB | 9.0 cores, 1.5 GiB | **20.4 cores, 3.9 GiB** | **21.2 cores, 4.0 GiB** |
| Connectors; the fleet's goal is 2 cores | 0.4 cores, 40 MiB | 2.2 cores, 68 MiB | **4.1 cores**, 153 MiB | **4.2 cores**, 152 MiB |
| Monitor age over the whole run: median | 27 ms | 30 ms | 35 ms | 37 ms |
| p99; the goal is 50 ms | **103 ms** | **86 ms** | **129 ms** | **162 ms** |
| p99.9; the goal is 120 ms | **227 ms** | **156 ms** | **212 ms** | **334 ms**; 196 before the crash |
| The oldest sample | 392 ms | 465 ms | 920 ms | 2.1 s |
| Stalls past the bound | 0 | 0 | **6**, by up to 2% | **6**, by up to 9% |
| Payload delivered | 96% | 99% | 94% | 92% |
| Slowest reconnect of any flow; the goal is 10 s | **20 s** | **26 s**, and one upload had not caught up at the end | **52 s** | **76 s** |

**The whole fleet breaks promise 3 on these machines**: for video after a pause, and for status flows after the crash. The slowest reconnects are uploads that start again on another store.
In both upgrades, some drains reached their timeout of 10 or 5 s. Many small gateways cost more than few large ones: the 24 hold 700 MiB before any vehicle connects.

The generators of `programs_12` lagged by 11.4 ms against a limit of 10, and dropped 14 packets. A first run each of `programs_3`, `programs_12` and `peak_24` was invalid too, because a generator lagged. Those kept every promise, with a p99.9 of 229, 187 and 268 ms.

### Faults

One run of each on the library, with 2,400 vehicles and 180,000 connections. **All are valid, and every promise holds.** `faults_3` and `faults_12` are in `scenarios/hosts/`. Each adds its last node,
cuts one node's power, partitions another for 15 s, and then drains and restarts the nodes, 20 and 5 s apart. `peak_24` and `faults_3` ran without resumable streams. Missed goals are bold.

| | `faults_3` | `faults_12` | `peak_24` | `node_faults_24` |
| --- | --- | --- | --- | --- |
| Nodes, and workers of each | 3; 6 | 12; 3 | 24; 2 | 24; 2 |
| Packets/s | 187,000 | 566,000 | 1,423,000 | 1,422,000 |
| Generator lag at p99.9; valid up to 10 ms | 3.4 ms | 2.3 ms | 2.3 ms | 3.2 ms |
| Slowest reconnect of a monitor | **3.6 s** | 0.25 s | 2.998 s | **0.44 s** |
| Of any flow; the goal is 10 s | **15.5 s** | 5.9 s | 7.8 s | **13.8 s** |
| Longest monitor gap in the rolling restart | 0.66 s | 0.19 s | | |
| Monitor age at p99.9 before the faults; the goal is 70 ms | **151 ms**, with unset clocks | 42 ms | **105 ms** | |
| Over the whole run, at p99 and p99.9 | 1,072, 2,484 ms | 39, 100 ms | | **103**, **189 ms** |
| Nodes' cores; the goal of `peak` is 7 | 5.2 | 7.5 | **10.7** | 14.4 |
| Nodes' peak memory | 3.3 GiB | 2.8 GiB | 2.4 GiB | 2.6 GiB |

The last column is from a later build than the others. The same traffic without any fault gave 98 and 180 ms, so the faults add little to those ages.

### Capacity

`capacity.toml` is the peak's traffic, at the `--scale` in the table, on nodes with 4 workers. Each cell has two runs, which kept every promise. No node's socket dropped a packet.

| Nodes | Scale | Offered | Delivered | Packets/s | Nodes' cores | Monitor age p99.9 | Valid |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0.2 | 2.4 Gbit/s | 97.8%, 99.99% | 280,000 | 2.3, 2.3 | 206, 171 ms | Both |
| 12 | 0.8 | 9.6 Gbit/s | 99.99%, 99.99% | 1,138,000 | 8.6, 8.8 | 248, 226 ms | The first; in the second the generators dropped 152 packets |

### Drains

A draining node tells 5,000 connections a second to leave, and all within 10 s. It needs several seconds more for the last few.

| Node | Timeout | Connections | Outcome |
| --- | --- | --- | --- |
| Four, on loopback | 21 s | 9,000 to 15,000 | Empty after 7 to 10 s |
| Those of `faults_3` | 30 s | 65,000 to 138,000 | Empty after 17 to 29 s |
| Those of `faults_12` | 30 s | 9,000 to 38,000 | Empty after 12 to 29 s |

Deployment gives the sizing rule.

## Workers

One node under the load of `peak` or `peak_uniform`, shortened to 36 s with a warm-up of 16 s and without the crash, beside the generator:
`trenza-lab run --scale F --workers N --threads 5`. Median (worst) of three runs.

| Load | Workers | Scale | Packets/s | µs per received packet | Cores, extrapolated to the whole fleet | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1 | 0.0667 | 95,000 | 5.2 (5.6) | **7.4 (7.9)** | 7 |
| `peak` | 2 | 0.1333 | 189,000 | 5.9 (6.0) | **8.4 (8.5)** | 7 |
| `peak` at 6558d14, alternating with the row above | 2 | 0.1333 | 189,000 | 5.2 (5.4) | **7.4 (7.7)** | 7 |
| `peak` | 8 | 0.1333 | 189,000 | 5.3 (5.6) | **7.5 (8.0)** | 7 |
| `peak` | 16 | 0.1333 | 189,000 | 6.1 (6.4) | **8.7 (9.1)** | 7 |
| `peak_uniform` | 2 | 0.1 | 163,000 | 6.6 (6.8) | 10.7 (11.0) | 14 |

All runs were valid. `peak` costs 14% more than at 6558d14. The lab's feeds are now resumable streams, which they were not then; the increase is not traced further.
lab.md has the larger runs.

## Against commit 6558d14

Commits 6558d14 and 973b07a alternated on one machine, with `compare --stacks trenza,trenza-agent`. C1 to C4 have seeds 1 to 8. The other cases have seeds 1 to 5 and
`--max-duration-s 45`, so compare these columns only with each other. Median (worst):

| Case | Figure | Library, 6558d14 | Library, 973b07a | Agent, 6558d14 | Agent, 973b07a |
| --- | --- | --- | --- | --- | --- |
| F1 | worst age, ms | 52.6 (52.7) | 52.5 (52.9) | 52.2 (52.9) | 53.0 (95.3) |
| F2 | worst age, ms | 55.0 (56.6) | 55.3 (55.9) | 56.2 (73.9) | 55.4 (73.4) |
|  | longest gap, ms | 84.2 (119) | 81.5 (112) | 83.3 (122) | 84.0 (152) |
| F3 | p99.9 age, ms | 32.7 (36.9) | 33.1 (37.5) | 37.3 (37.5) | 33.4 (37.0) |
| F4 | p99.9 age, ms | 38.0 (41.2) | 39.0 (42.4) | 38.5 (38.7) | 40.5 (41.1) |
|  | rate, Mbit/s | 18.0 (18.0) | 18.0 (18.0) | 18.0 (18.0) | 18.0 (18.0) |
| T1 | rate, Mbit/s | 20.9 (20.8) | 20.9 (20.9) | 20.9 (20.9) | 20.9 (20.9) |
|  | longest gap, ms | 8.67 (13.1) | 7.64 (7.97) | 5.57 (20.0) | 6.24 (6.43) |
| T2 | capacity, % | 92.2 (92.0) | 92.1 (91.9) | 92.1 (92.0) | 92.1 (92.0) |
| R1 | recovery, ms | 74.7 (77.8) | 76.5 (77.5) | 74.7 (77.1) | 77.4 (80.4) |
| C1 | p99 age, ms | 230 (1,059) | 252 (1,119) | 244 (1,080) | 256 (1,159) |
| C2 | p99 age, ms | 580 (3,557) | 609 (3,537) | 596 (3,797) | 595 (3,575) |
| C3 | p99 age, ms | 135 (245) | 134 (264) | 129 (230) | 118 (247) |
| C4 | p99 age, ms | 169 (243) | 156 (266) | 149 (241) | 163 (250) |

On these links, the seeds differ more than the builds. Some costs have risen. A forwarded TCP connection takes the gateway 63% more memory and 10% more CPU time,
and resumed handshakes are 10% slower. The agent took 4.2% of a core against 3.0%.

## Random schedules

The ideal sender knows every fault in advance. Many schedules have one link, of up to 650 ms, and overlapping faults; over 100,000 on commit 6fe6360 or earlier, the worst kinds are:

| Latest fault before the oldest sample | Median | 90th percentile |
| --- | --- | --- |
| A gateway restarts with other state | 1.3 s | 6.6 s |
| An RTT of seconds | 0.8 s | 5.8 s |
| A partitioned gateway | 1.0 s | 5.5 s |
| A low rate | 0.5 s | 4.6 s |
| For comparison, none | 0.03 s | 0.3 s |
