# The load generator

## Problem

`peak.toml` is 2,400 vehicles and 1.42 million uplink packets a second. The generator and the backend
share one machine of 32 vCPUs, and a run counts only if the generator's timers lag by at most 10 ms at
p99.9. With 7 cores for the backend, the generator has about 16 us for each packet.

## Design

Each thread owns its vehicles, a timer queue and 128 sockets, one for each external NAT port;
`IP_PKTINFO` gives every NAT its own loopback addresses. The link model runs in the same thread, so a
packet crosses the kernel once. `sendmmsg` batches packets of different vehicles, but GSO is not used:
on loopback its batches would reach the backend as GRO batches that no paced link produces. Threads
sleep on a 1 ms tick instead of waiting on their sockets, since the sender pays for a wake-up.

A vehicle runs as in a conservative parallel simulation. Nothing that it does reaches the backend before
its links' least delay has passed, so it may run late by that delay less a 4 ms margin: 11 ms in `peak`.
One visit handles every event of that period at its exact time. The NATs and the wire observer stay in
real time, and a heap holds each uplink packet until its arrival. A shared cell or spoofed copies make
the lookahead zero. A test requires equal simulated reports with and without it.

## First version

The steady part of `peak.toml` at `--scale 0.5` (710,000 packets a second), 24 threads, on an otherwise
idle machine. One run each, so differences under 5% mean nothing.

| Variant, cumulative | Generator cores | Backend cores | Lag p99.9 |
| --- | --- | --- | --- |
| glibc's allocator, sleeps of 0.1 to 0.5 ms | 17.1 | 10.2 | 17.9 ms |
| mimalloc, with huge pages | 15.7 | 9.6 | 16.6 ms |
| A vehicle runs at most once a millisecond | 15.4 | 8.6 | 21.2 ms |
| A backend worker parks at most once a millisecond | 15.6 | 7.3 | 8.3 ms |
| 2 ms for a vehicle, and 3 workers for each node instead of 5 | 15.1 | 6.3 | 3.8 ms |

The guess was that waking a cold vehicle several times for each packet was the main cost. It is not:
limiting the wake-ups gained 2 to 4% and delays packets, so it was removed. mimalloc stayed. The fixed
tick, with the library's own wake-up moderation, gave 15.6 cores and a lag of 2.8 ms in the whole scenario.

The profile is flat: 38% kernel, 11% libc, and about half in the program, most of that in the client's
protocol code, with no function above 5% except the kernel's wake-up of the receiver (7%).

At full size it took 22 vCPUs and the backend 10 at 1.04 million packets a second, with a lag of 25 ms.
`nat_reboot.toml` had a lag of 270 ms.

## Second version

All changes together, old and new alternately on a 32-vCPU Zen 3 machine, in the steady part of `peak.toml`
at `--scale 0.4` (570,000 packets a second):

| | Generator cores | For each uplink packet | Lag p99.9 |
| --- | --- | --- | --- |
| First version | 13.0, 13.3, 13.3 | 23 us | 4.4, 2.1, 1.5 ms |
| Second version | 10.5, 10.5, 10.3 | 18 us | 2.8, 1.8, 1.8 ms |

The single changes ran once each on an 8-vCPU Zen 5 machine at `--scale 0.12`, with the warm-up cut to 16 s.
The same binary took 3.0 and 3.4 cores there within ten minutes, so only large effects show.

| Change | Result | Kept |
| --- | --- | --- |
| Lookahead, with the user-space changes below | 14% less user time and the same kernel time, with both versions running side by side | Yes |
| No timeout update for each uplink packet, payload by addition instead of multiplication, reused buffers, 1 ms tick | Each removes 1 to 2% of the profile; none shows through the noise | Yes |
| A visit yields at the tick, margin 4 ms instead of 2 | No gain in lag by itself (26 ms after, 12 to 19 before). The guess that handshakes caused the lag was wrong | Yes: it bounds a visit |
| Prefaulted heap | Longest lag 52 and 97 ms before, 17 after. In the whole scenario at 0.1, p99.9 9.5 ms before and 1.9 after | Yes |
| GSO for a vehicle's packets of one tick, split by the kernel before a node without `UDP_GRO` | 35% fewer messages. With the 1 ms tick, the kernel's share fell from 47 to 39% | No |

- **The lag was page faults.** Nearly every slow tick took 10 ms and had one or two minor faults. The host backs
  a guest's memory on first touch, and a huge page is 512 such touches. The backend pays the same when it grows.
- **Cache misses were not the main cost.** The lookahead was expected to halve user time. Callgrind counts
  about 18,000 instructions for each packet, with no function of the protocol above 3%.
- **GSO** needs a node that differs from the default, for about 2 us. Only 1.7 packets of a paced vehicle share a tick.
- **Overload does not degrade gently.** Vehicles no longer slow down with the generator. They see its lag as
  network delay and retransmit, so the lag grows to seconds. Such a run was invalid before too.

## Third version

A vehicle also runs ahead of real time by the downlink's delay, but never past a link's next change of state, so a visit covers 26 ms instead of 11.
Side by side on one machine at `--scale 0.06`, with a cheaper sort of each tick's datagrams, the generator took 1.23 and 1.16 cores against 1.30 and 1.23.
Nearly the same load cost 17.6 us for each packet and, a quarter of an hour later, 11.7: the host's other guests matter more than any change here.

A node now logs through a mapped file, so one on its own host makes no system call for each read. Against the local nodes' batched
writes it cost 2% of their CPU time with a fault for each page; each block is now populated at once, which was not timed.

With it, `peak.toml` is valid at 0.7 on 32 vCPUs. At 0.75, with 20 threads and other programs on two cores, the lag was 35 ms; the promises held and the last flow
reconnected after 14.9 s. Two full-size runs and one of `nat_reboot.toml` that shared the machine with builds collapsed, with lags of 0.3 to 38 s and up to 410,000 stalls.

## Fourth version

The steady part of `peak.toml` at `--scale 0.18` (255,000 packets a second) on 8 vCPUs, with the warm-up cut to 26 s. The variants of
each block ran alternately; the protocol code differs between blocks.

| Variant | User cores | Kernel cores | Lag p99.9, ms | Kept |
| --- | --- | --- | --- | --- |
| Loopback sockets, 5 threads | 2.13, 2.16, 2.53 | 1.70, 1.69, 1.97 | 22, 66, 89 | The default |
| TUN devices | 2.17, 2.21 | 1.29, 1.37 | 9.5, 51 | As `--tun` |
| The same, with prefetched arrivals and `write` for `writev` | 2.14, 2.41 | 1.13, 1.27 | 14, 45 | Yes |
| | | | | |
| Thin LTO | 2.31, 2.27, 2.33 | 1.15, 1.15, 1.17 | 33, 22, 41 | Yes |
| Fat LTO | 2.25, 2.22, 2.30 | 1.16, 1.12, 1.12 | 33, 43, 37 | No: 2% for two more minutes of linking |
| | | | | |
| One shard for each of 5 threads | 2.23, 2.10 | 1.05, 1.00 | 48, 49 | |
| 8 threads | 2.40 | 1.06 | 20 | No |
| 14 threads | 2.58 | 1.21 | 8.7 | No |
| | | | | |
| Work stealing, 5 threads | 2.28, 2.28, 2.34 | 1.03, 1.08, 1.11 | 22, 3.2, 9.3 | Yes |
| 6 threads | 2.28, 2.29, 2.48 | 1.07, 1.02, 1.15 | 3.6, 4.4, 3.0 | |
| 6 threads, loopback sockets | 2.45, 2.52, 2.40 | 1.74, 1.79, 1.73 | 5.1, 4.6, 5.1 | |

- **Lag came from single threads, not from the total.** At a mean of 70% of a core, some thread was saturated for a second at a time. More threads than cores
  let the kernel balance them, for 15% more CPU time. Three shards for each thread, which any idle thread serves once they are late, cost next to nothing.
  Three earlier versions had looked for the cause in the cost of a packet.
- **TUN** leaves out the sender's socket, route lookups and backlog queue. It needs root, so it is not the default. The backend pays about 5% more: the kernel
  frees a packet on the core that allocated it, and without a softirq there it has to interrupt that core.
- **Larger pacing batches** in the transport would spare a vehicle wake-ups. Three packets, up to 3 ms, saved 13% of its instructions in the steady state and left F2 and F4 as they were,
  but a link with a 3 ms queue fell to 74% of its rate (87% with 2 ms). Giving the credit only to an idle sender saved 4%. Neither was kept.

## What the full-size runs found

- `peak_uniform.toml` sent 2.8 million packets a second. The MTU search started only with a backlog above the
  MTU, so a 1,200-byte message took two packets for ever. It now counts the packet's overhead: 1.6 million.
- `nat_reboot.toml` reported an infinite amplification ratio for one of 40,000 vehicles. The packet was meant for
  the address's previous holder, but its connection ID also passed the new holder's codec, as one in 65,536 does.
- `soak.toml` at 0.1 with 5 threads on 8 vCPUs lagged by 63 ms at p99.9, although the machine was half idle on average.
  The cause was not traced; the report does not say when the lag occurred.

## Outcome

`nat_reboot.toml` is valid at full size, and `peak.toml` only just. Three alternating full-size runs on an idle 32-vCPU Zen 3 machine, with 6 workers for each node.
The transport differs between the two builds too.

| | Generator cores | Backend cores | Lag p99.9, ms | Stalls past the bound |
| --- | --- | --- | --- | --- |
| Third version | 21.6, 22.4, 22.4 | 9.6, 9.0, 9.1 | 257, 173, 183 | 6,175, 36, 59 |
| Fourth version, with `--tun` | 20.9, 19.6, 21.0 | 10.3, 9.8, 10.2 | 71, 8.3, 72 | 0, 0, 14 |

With all 32 vCPUs busy, a packet costs more than on 8. `peak_uniform.toml` at 0.6 fills the machine: the lag reached 0.9 s, and 7% of the load was delivered in time.
The full-size `nat_reboot.toml` also showed [needless probes](acknowledgment-delay.md#probes-after-each-command).
