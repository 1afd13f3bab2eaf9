# CPU time of the shipped gateway

## Problem

The library carried the peak's traffic for about 3.3 thousandths of a core a vehicle, and the gateway needed 9 to 10. The goal was 5.
In a profile without uploads, one `sendmsg` for each video datagram took 20% of the gateway, and TCP writes 13%.
[upload-store.md](upload-store.md) covers uploads.

All figures come from `trenza-lab run --programs` with direct services on loopback, where the gateway also pays for the
receive path and the wake-up of what it sends. The scenario is `programs/cost.toml`, cut to 30 s, on one gateway.

## Each change by itself

Cores of a gateway with one worker. The variants of a row ran at the same time on one 8-vCPU AMD EPYC virtual machine, once; the
library ran later. The generator lagged in the rows marked *, so only their ratios count.

| Traffic | Vehicles | First release | One call for a frame | Also busy by packet rate | The library, without sockets to services |
| --- | --- | --- | --- | --- | --- |
| Idle* | 96 | 0.04 | 0.04 | 0.04 | |
| Status and command | 96 | 0.18 | 0.18 | 0.18 | 0.12 |
| Monitor | 96 | 0.29 | 0.30 | 0.22 | 0.16 |
| Video* | 72 | 0.43 | 0.34 | 0.26 | 0.18 |
| All three, on three workers* | 72 | 0.65 | 0.54 | 0.44 | |

- **One call for a frame.** A frame's packets are paced over two links, so they reach the worker in several reads. The stream
  nearly always ends inside a datagram, whose header tells whether it followed the previous one at once. If so, the batch waits for
  it, up to 20 ms. This needs no change of the agent, and gives about 1.2 calls for each frame of 8 datagrams.
- **Busy by packet rate** was the surprise. A worker batched acknowledgments and wake-ups from 512 connections, which the library's 75
  connections a vehicle reach with 7 vehicles. An agent has about five, so a gateway below 100 vehicles a worker never batched. The monitor's median age rises by 1 ms.
- **TCP writes** no longer allocate and copy each chunk, which is part of the middle
  column and gained nothing measurable. A small message from a program takes one call instead of three, which was not timed alone. The first version of that lost
  a message when its stream was blocked; the backpressure tests caught it.
- **Idle cost** is 3 packets a second for each vehicle, each a cold wake-up. Sampling the fleet and checking credentials are 7% of
  it, so nothing was changed.

## The whole load

168 vehicles with uploads on two workers, beside three other such runs on a 32-vCPU AMD EPYC virtual machine. The first run of each
was invalid, because the host was busy.

| | Cores | Thousandths a vehicle | MiB |
| --- | --- | --- | --- |
| First release | 2.14, 1.70, 1.80 | 10.1 to 12.7 | 238 to 260 |
| Now, with the new upload store | 1.30, 1.15, 1.21 | 6.8 to 7.7 | 119 to 123 |

That extrapolates to 16 to 19 cores and 1.7 GiB for the fleet, so **the goal of 12 cores is missed**. A forwarded connection takes
about 4.5 KiB, up from 3.6.

## What is left

| Part of a saturated gateway | Share | Floor |
| --- | --- | --- |
| TCP writes to services | 18% | One for each message, as now |
| UDP sends to services | 11% | One for each frame |
| Receiving and sending QUIC packets | 18% | The library's |
| The upload store's threads | 8% | One hash and one write |
| The rest, mostly the protocol | 45% | A flat profile. With monitors alone, the relay's own functions take 1.5% and the runtime 5% |

Waking the threads that receive on loopback is 13% of the total, within the rows for sending.

Longer rounds should have let one wake-up serve more writes, and we guessed 10%. In three runs at the same time:

| Datagrams before tasks run | Packets that a pause aims at, and its limit | Cores | Median age, ms |
| --- | --- | --- | --- |
| 64, as now | 160, 3 ms | 1.14, 1.15, 1.12 | 23.8 |
| 256 | 160, 3 ms | 1.11, 1.11, 1.09 | 24.4 |
| 512 | 320, 3 ms | 1.10, 1.12, 1.08 | 24.6 |
| 512 | 448, 7 ms | 1.07, 1.08, 1.07 | 27.4 |

None was kept: 3 to 6% is not worth the age. `io_uring` was not tried.
