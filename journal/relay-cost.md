# What the relays and the store cost

**Problem.** The goals were 0.75 times a connector's CPU time on TCP, 0.5 times with [Unix sockets](unix-services.md), and 0.7 times a gateway's memory. None is met by the relays alone.

A profile of `programs/cost.toml` with 29 vehicles, in a development build on a busy virtual machine:

| Share of the samples | Gateway | Connector |
| --- | --- | --- |
| `send`: TCP writes to services, one for each message, and `sock_diag` requests | 5.9% | 29% |
| Opening and closing `sock_diag` sockets | 3.8% | 1.8% |
| The functions of `trenza-forward` | 2.3% | 1.6% |
| The store's threads | 9.7%, of which the write is 2.8 and the hash 2.2 | |

| Change | Its own gain |
| --- | --- |
| Each thread keeps its `sock_diag` socket | The second row, by the profile |
| The wait after a client's FIN and the wait for a first ACK are boxed | A connection's future falls from 1,960 to 1,608 bytes, or 26 kB for each vehicle |
| Both, in three alternating runs with 38 vehicles | Below the noise: 0.34, 0.33 and 0.29 cores before and after. 111, 117 and 119 MiB before, and 114, 109 and 109 after |
| Aligned store blocks without the copy | Not built: all copies of the process were 1.9%. The larger gain of 1 MiB blocks would add about 0.4 MiB for each upload |
| One write for several messages | Not built: a feed's messages are 20 ms apart, and its age may rise by 3 ms |

**A wrong guess.** The relay's tasks, locks and timers were expected to matter. Nearly all of a connector's other time is the protocol and its wake-ups.

## Against release 0.4

Three alternating runs of commit ea6d4ce1 on a 32-vCPU AMD EPYC virtual machine: `programs/cost.toml` cut to 24 s, with `--scale 0.11 --node-count 2 --workers 1`. The lab marked the first two runs of each later row invalid.
They include every other change since that release.

| | Connector's cores | Gateways' cores | Gateways' MiB | Monitor age p99.9, ms |
| --- | --- | --- | --- | --- |
| Release 0.4 | 0.51, 0.52, 0.46 | 1.72, 1.66, 1.47 | 292, 289, 292 | 41.8, 41.6, 41.8 |
| TCP | 0.50, 0.47, 0.45 | 1.83, 1.74, 1.62 | 329, 339, 327 | 41.3, 40.9, 41.3 |
| Unix | 0.38, 0.39, 0.37 | 1.81, 1.71, 1.66 | 340, 329, 328 | 41.2, 41.1, 41.3 |

The gateways' memory has grown by about 20 MiB each. One gateway had 11 to 23 MiB more with 38 vehicles, so most of that seems independent of their number.
