# What the fixes since 6fe6360 cost on the packet path

They add clock reads for the pause guard, a `recv` for each TCP message, a connection ID comparison and a gap check for each packet, locks for UDP replies, and a heartbeat a second for each feed.
They were measured together at commit 71181c9, in three alternating pairs of release builds on an otherwise idle 32-vCPU AMD EPYC virtual machine:

```sh
trenza-lab run scenarios/programs/cost.toml --programs --scale 0.14 --node-count 2 --workers 2 --threads 10
```

| | 6fe6360 | 71181c9 |
| --- | --- | --- |
| Gateways, cores | 2.10, 2.01, 2.32 | 2.07, 2.36, 2.34 |
| Connectors, cores | 0.62, 0.59, 0.66 | 0.60, 0.66, 0.66 |
| Gateways, MiB | 299, 294, 306 | 324, 324, 331 |
| Packets received a second | 193,750 | 194,380 |
| Monitor age p99.9, ms | 42.7, 42.7, 42.6 | 42.4, 42.7, 42.8 |

The last three runs waited for the host's CPUs, which explains the step from about 2.05 to 2.35 cores on both sides. Within each level the difference is under 2%.
The gateways need about 8% more memory; that is not traced to one fix.

The same at commit fff19b1, on another such machine:

| | 6fe6360 | fff19b1 |
| --- | --- | --- |
| Gateways, cores | 1.90, 2.01, 2.12 | 2.00, 2.08, 2.00 |
| Connectors, cores | 0.57, 0.58, 0.61 | 0.61, 0.62, 0.60 |
| Gateways, MiB | 292, 304, 294 | 348, 345, 348 |
| Packets received a second | 193,740 | 194,340 |

CPU time is within the spread of the runs. The gateways now need 17% more memory, which is not traced either.

And at commit 7d18524:

| | 6fe6360 | 7d18524 |
| --- | --- | --- |
| Gateways, cores | 1.97, 1.90, 2.06 | 2.07, 2.19, 2.08 |
| Connectors, cores | 0.58, 0.57, 0.60 | 0.62, 0.65, 0.62 |
| Gateways, MiB | 297, 297, 300 | 356, 358, 350 |
| Monitor age p99.9, ms | 42.4, 42.4, 42.6 | 42.5, 42.4, 42.5 |

By the medians, all fixes together cost the gateways 6% more CPU time and 20% more memory, and the connectors 7% more CPU time.
