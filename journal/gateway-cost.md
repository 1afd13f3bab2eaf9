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

That extrapolated to 16 to 19 cores and 1.7 GiB for the fleet, against a goal of 12 cores. A forwarded connection takes
about 4.5 KiB, up from 3.6.

## What was left then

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

None was kept: 3 to 6% is not worth the age.

## The floor

The `cost_floor` example makes only the system calls, the cipher's and the hash's, in a worker's rhythm. It gives 2.4 to 4.1 thousandths of a
core for each vehicle, by machine ([the table](results-of-earlier-releases.md#the-floor)), so the goal of 5 leaves 0.9 to 2.6 for everything else. We had assumed
5 µs for a TCP write. It takes 12 to 16, and 19 to 29 on a socket that was last used 4 s ago. In the gateway's profile, 60% of a write is the
service's receive path and its wake-up, which a service on another host would not cause.

## Other designs

Two variants ran at the same time on one 8-vCPU machine, each a gateway with one worker and 85 vehicles. Figures are its cores over 12 s.

| Design | Without | With | Monitor's median age | Kept |
| --- | --- | --- | --- | --- |
| The worker writes to services in its own round (worker's thread) | 0.396, 0.389 | 0.362, 0.350 | 0.1 ms lower; p99.9 1 ms lower | Yes |
| [Direct writes of 256 KiB](upload-store.md#past-the-page-cache) (store's threads) | 0.069, 0.072 | 0.056, 0.056 | | Yes |
| Four receive batches before any other work | 0.452, 0.458 | 0.440, 0.444 | 0.3 ms higher | No |
| Six, and pauses that aim at 320 packets | 0.513 | 0.503 | 0.5 ms higher | No |
| Writes wait until the socket is drained | 0.515 | 0.512 | 0.4 ms higher | No |
| Writes other than `realtime` wait up to 10 ms, to share the service's wake-up | 0.460 | 0.452 | The same; p99.9 1.3 ms higher | No |
| The last two together | 0.369 | 0.358 | 0.2 ms higher | No |

- **Writing in the round.** A message used to wake its stream's task, which polled both directions and the socket's error, and locked the worker
  four times. Tasks took 15% of a worker in user space. A `StreamSink` now takes the bytes while the task waits, and what it refuses stays in the stream.
  So the task still handles a full socket, pacing, a pause and a burst. The first version read to the stream's end, which the protocol
  reports only once, and so turned clean ends into resets; the forwarding tests caught it.
- **io_uring** would submit a round's writes in one call. In a C program it took 10.9 µs for a monitor's write against 12.2, 23.9 for a status write against 23.8, and
  17.5 for a frame against 13.8. Entering the kernel is not the cost, so it was not built into the gateway.
- **Fewer wake-ups.** Linux reports a UDP socket as writable after every send, so these sockets are now registered only for reading. The exchange of the fleet's
  table ran on four threads that woke each other, which took 0.21 cores on 12 nearly idle gateways; it now has one. On two gateways, the background threads fell from 0.022 to
  0.013 cores. The first change was about 1% of the profile, and was not timed alone.
- **Fewer packets from vehicles** was not built. Headers, copies and retransmissions together add 12% to the payload, so packets are full. A modem sends them about 1 ms apart,
  which leaves GRO nothing to merge.
- **Fewer acknowledgments** would save 8%, and [doubled the stalls](acknowledgment-delay.md) after a fall of the rate.

A build without link-time optimization showed 1.4% in the `aes` crate's broadcast of round keys, which a release build does not have. In the release
build's profile the kernel has 53%, and no source line of ours reaches 1%.

The gateway now takes 5.6 to 6.5 thousandths, and **the goal of 5 is still missed**. On one machine, the kept changes together took two gateways from 1.18 to 1.02 cores.

## The library against the first release

With 121 vehicles on two nodes, at the same time on one machine, the library took 0.496, 0.513 and 0.532 cores against 0.434, 0.451 and 0.468. We
expected the standby connections to be the cause, but with one node, and so no standby, it was 0.472 against 0.420. The lab's feeds now use resumable
streams, whose reports add 6 to 9 packets a second to the 99 that a node sends for each vehicle. Unlike an ACK, each is scheduled, tracked, timed and acknowledged. In the
profile, sending takes a sixth of the difference, the streams' own logic a fifth, and the rest is spread over the protocol. Four receive batches in a round gained
nothing here (0.408 against 0.405). Rarer reports would lengthen what a hedge repeats, and so the feed's age in a failover; that was not tried. **The library stays 14% more expensive.**

After a crash, the surviving workers are saturated for 2 s, so the time until all flows are back follows their spare CPU time. With 300, 300 and 360
vehicles on three workers it was 6.4, 7.1 and 6.9 s, against 6.4, 6.7 and 6.5. In simulation, where CPU time is free, it is 4.0 s against 4.3.

## Sparse feeds on a busy gateway

In `nat_reboot` at `--scale 0.05` on real sockets, vehicles sent 23,300 packets a second against the release's 15,100, but only 18,000 in simulation. With four workers for each node it was 18,000 too, and 17,000
without hedging. A busy worker acknowledges a lone sample after up to 75 ms, and the client suspected its gateway after an RTT and 60 ms, so it asked the standby each time. A simulation's
shards are too small to be busy. A lone write now has 40 ms more. In one busy shard of 1,200 vehicles, packets fell from 14,040 to 11,336 a second. The worst ages in `g1_gateway_crash` and its
busy variant did not change; a feed whose samples are over 100 ms apart fails over 40 ms later.

## A build between releases 0.2 and 0.3

169 vehicles on two gateways of one worker, once on each of three 8-vCPU machines: release 0.2 took 1.65 to 1.80 cores and 281 to 302 MiB, and this build 0.95 to 1.10 cores and 188 to 199 MiB.
With monitors and commands through a connector it took 1.02 to 1.04 cores and 202 to 209 MiB.

The lab's library nodes carry feeds on [resumable streams](../docs/architecture.md) with a standby connection, which release 0.2 did not have. They cost more:

| Load | release 0.2 | Later |
| --- | --- | --- |
| `cost`, 121 vehicles on two nodes; four pairs of simultaneous runs | 0.43 to 0.48 cores, 111 MiB | 0.50 to 0.54 cores, 122 MiB |
| `peak` with 300 or 360 vehicles on three workers, shortened: all flows back after the crash; three runs | 6.4 to 6.7 s | 6.4 to 7.1 s |
| The monitor's p99.9 age over those runs | 2,300 ms | 76 ms |
| `nat_reboot --scale 0.05 --workers 4`; one pair of simultaneous runs | 0.67 cores, 101 MiB | 0.83 cores, 158 MiB |
| [S1](../docs/benchmarks.md#cpu-and-memory), three runs of 3 s | 9.5 to 9.6 KiB | 9.8 to 10.0 KiB |

A vehicle with one connection, as in `nat_reboot`, pays most, because the standby doubles its connections and links.

## After release 0.4

The goal was 0.6 times that release's CPU time. The data path was not changed for it, and the gateway [takes about 1.06 times](relay-cost.md#against-release-04).
One profile of a development build, with 73 vehicles on two gateways of a busy virtual machine, in a run whose generator lagged:

| Part | Share of 19,000 samples |
| --- | --- |
| Workers in user space | 53% |
| Workers in the kernel | 32% |
| The store's threads | 11% |
| Other threads | 4% |

The largest functions of our own were `Entry::find_stream` (1.8%), a binary search over whole stream entries, and `handle_opened_packet` and `handle_short_packet` (1.7% and 1.6%). `BTreeMap::get_mut` had 1.1%.
Huge pages were 62 and 72 MiB of the two gateways' 78 and 94 MiB of anonymous memory. How much of them was in use was not measured.

Not tried: a constant-time stream lookup, a longer GRO hold, longer polling, pacing in batches, a receive batch in stages, and decryption into the service's buffer.
