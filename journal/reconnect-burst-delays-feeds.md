# The reconnections after a crash delay every feed

**Found by** alternating runs of `node_faults`, by a model: the feed's p99.9 age was 12 ms higher than in release 0.5. **It is located, and not fixed.**

## Which samples are late

These runs have the scenario's three faults in 115 s instead of 170, so their p99.9 is higher. They use `--programs --scale 0.22 --node-count 4` on 32 vCPUs, release builds with 16 codegen units, and a dump of each sample's age.
All are valid, and the second of 71674c37 had one stall past the bound. The counts are of samples that were at least 60 ms old, among 2,244,000.

| Samples | Release 0.5 | 71674c37 |
| --- | --- | --- |
| In the first 0.4 s of the three faults, on the gateway's own vehicles | 2,110; 2,148 | 2,112; 2,129; 2,094 |
| **2 to 3 s after the crash, on all vehicles** | 331; 388 | **2,229; 1,352; 2,779** |
| 1.4 to 2 s after the two pauses begin | 92; 120 | 7; 7; 7 |
| Over 8 s after a fault | 214; 236 | 213; 167; 227 |
| p99.9 age, ms | 71, 72 | 96, 86, 90 |

The failover is unchanged: the median of its vehicles' worst ages is 151 to 159 ms in both. The whole difference comes after the verdict, when about 130 vehicles open their 73 direct connections again.
Over half of those samples belong to vehicles that never used the crashed gateway. Release 0.6 [reconnects sooner](direct-connections-after-a-crash.md).

A profile with a quarter of the fleet shows about 0.4 ms of CPU time for each connection, half of it in the load generator, and no hot function.
In the 0.9 s after the verdict, the median gateway worker and generator thread each waited 130 to 220 ms for a core. A task waited up to 29 ms for its turn on a worker, and up to 99 ms on a generator thread, which runs 22 agents.
The generator's reported lag does not include that wait. Separate machines were not measured, so the share that real vehicles would see is unknown.

## What failed

A burst of work seemed the cause, so a forward spread its reconnections over 0.75 s. Three alternating valid runs of each, on a host that withheld up to 58 s of CPU time from a pair of runs:

| Variant | p99.9 age, ms | Samples 2 to 3 s after the crash | Half of the vehicles have all connections, s |
| --- | --- | --- | --- |
| Release 0.5 | 75, 71, 79 | 738; 391; 444 | 3.3, 3.2, 3.3 |
| New streams are spread | 95, 100, 92 | 3,788; 4,130; 3,952 | 2.9, 2.9, 2.9 |
| The resets are spread | 94, 118, 90 | 5,124; 8,917; 4,891 | 2.9, 3.0, 3.0 |

Feeds were then late for as long as connections opened, so neither was kept. The second run of the second row also had two stalls past the bound, and late feeds after a pause.

Turns by class, [as in a connector](connector-without-cpu-time.md), were tried in runs of 21 s with one crash. That host withheld CPU time too, and the runs' validity was not recorded.

| Tasks that take turns by class | Samples 1.9 to 4 s after the crash: at least 60 ms old; at least 100 ms |
| --- | --- |
| None | 3,122, 3,495, 4,965; 764, 788, 1,602 |
| The gateway's | 7,602, 3,263, 3,387; 2,602, 845, 817 |
| The gateway's and the agents' | 3,657, 2,118, 3,766; 882, 74, 715 |
| The agents' and the lab's clients | 2,622, 2,150, 2,022; 410, 201, 319 |
| All three | 2,253, 2,331, 3,195; 134, 132, 420 |
| All three, with 8 polls of `standard` in a round instead of 32 | 1,844, 960, 2,009; 136, 62, 127 |

Only the variants that change the lab's clients gain clearly, and they do not show that the programs have improved. None was kept.
The next measurement is one with a process for each agent, on other cores than the gateways'.
