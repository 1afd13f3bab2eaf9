# CPU for each packet at a server worker

## Problem

The first version needed 22 µs for each received packet with 10,000 connections that each send a record
every 100 ms (S2; 4 workers), and carried 5 Gbit/s for each core (S3). `perf` showed half of S2 in the
kernel, nearly all of it sending one ACK for each packet, and the other half spread over the first
instruction that touches each object: cache misses.

Single changes were timed with a copy of these loads that does not verify payload, old and new
alternately, on a busy 32-vCPU EPYC virtual machine. The same binary varied by 8% between runs.

## Each change by itself

| Change | Load | Before | After |
| --- | --- | --- | --- |
| P-256 certificates; rcgen's default turned out to be P-384 | Handshakes/s for each core, one run | 974 | 2,042 |
| Pause so that wake-ups are 1 ms apart | S2, 4 workers, µs | 20.0, 22.2 | 21.3, 20.8 |
| The same | S2, 32 workers, µs, one run | 36.2 | 32.9 |
| The same, in an equivalent experiment | Half of the fleet's peak, 15 workers, cores | 9.6, 8.6 | 7.3 |
| Prefetch a batch's connections, one pointer level at a time | S2, user µs | 13.6, 11.7 | 9.0, 8.7 |
| A link's ACKs in one segmented message | S2, kernel µs | 9.4, 9.9, 8.7 | 3.1, 3.1, 4.3 |
| Receive at most 256 KiB before the application reads | S3, Gbit/s for each core | 6.4, 4.2, 4.4 | 8.8, 9.7, 9.1 |
| Header keys without allocation, prefetch of long update queues, append path of range sets | S2, µs | 10.6, 12.3, 12.4 | 12.1, 12.5, 11.7 |
| Newest stream outside the tree, narrower prefetch, 2 ms pause for small batches | S2, µs | 10.5, 12.8, 11.8 | 10.8, 11.4, 9.5 |

The last two rows are within or near the noise, and their parts were not timed apart. The rows from the
pause to the header keys together, with `trenza-lab bench` on a quiet machine and glibc's allocator:

| Case | Before | After | noq in the same runs |
| --- | --- | --- | --- |
| S1, KiB | | 9.2, 9.1, 9.2 | 98 |
| S2, µs | 25.9, 23.4, 23.9 | 12.6, 10.7, 12.9 | 43.3, 37.3, 40.8 |
| S3, Gbit/s for each core | 5.8, 9.4, 6.0 | 9.0, 8.9, 7.9 | 4.7, 5.0, 5.2 |
| S4, handshakes/s for each core | | 2,178, 2,519, 2,677 | 1,527, 1,402, 1,432 |

## Notes

- **Pausing.** The guess was that wake-ups dominate S2. They did not: its clients send on 1 ms timer
  ticks, so their packets already came in batches. The fleet's arrivals are spread out, and there it pays.
  The pause is a sleep in the runtime's park hook, because a thread in `epoll_wait` is woken by every
  packet even if no task wants it. A pause that collects fewer than 3 messages backs off exponentially,
  so that a request-response exchange does not wait.
- **Merged ACKs.** Rounding every ACK deadline to a grid would make more ACKs for a 20 ms feed, which now
  gets one for two packets. Only a packet that follows 50 ms of silence moves its ACK forward to the
  link's next one, so their number stays the same. S2 is the best case, with 19 ACKs on a link in 25 ms;
  most of the fleet's ACKs belong to a few busy connections and gain little.
- **Batch size.** 64 coalesced messages are 4 MiB, which left the second-level cache three times over, and
  made glibc trim and regrow its heap for each batch.

## Allocator

| Allocator | S2, µs | KiB at 10,000 connections | Half of the peak, cores |
| --- | --- | --- | --- |
| glibc | 10.9, 12.1 | 8.2 (`bench`: 8.9 to 9.2) | 10.2 |
| glibc with `glibc.malloc.hugetlb=1` and a 4 MiB `top_pad` | 9.9, 10.4 | 9.0 | |
| mimalloc with huge pages | about 10% below glibc | `bench`: 12.6 to 14 | 9.6, 8.6 |
| mimalloc with `MIMALLOC_ALLOW_THP=0` | | `bench`: 9.6 to 10.0 | |

The programs use mimalloc with huge pages, because the fleet's CPU matters more than memory there. It
cost each worker about 10 MB of partly used pages; [connection-memory.md](connection-memory.md) has the remedy. Mapping the receive buffers outside the allocator gave no gain that showed
through the noise. Giving mimalloc only allocations up to 8 KiB left about 1 KiB more for each connection
than glibc, which was still too much for S1 then.

## What is left

In S2 about a fifth of the time is still spent waiting for prefetches: a connection is visited cold twice,
for its packet and for its ACK. In S3 the cipher takes 30%, the kernel 28% and the two copies in user space
5%. In S4, P-256 and X25519 take about 40%, and `malloc` 10%.

## Handshakes during a reconnect storm

At half of `peak.toml`, a node crash stalled established flows on the other nodes. A round read at most 64 datagrams and then
started four handshakes, which cost more than the datagrams, so the sockets overflowed. A worker whose socket has a backlog now
starts one handshake in four rounds. One real run each:

| | Before | After |
| --- | --- | --- |
| Stalls past the bound | 473 (99 in an earlier run) | 0 |
| Datagrams dropped by the nodes' sockets | 352,000 | 36,000 |
| Monitor age p99.9 with one node down | 192 ms | 89 ms |
| Slowest reconnect: monitors, all flows | 3.7 s, 15.8 s | 4.1 s, 13.7 s |

[reconnect-storms.md](reconnect-storms.md) continues this.

## The fleet's load

A node needed about 8.4 µs for each packet of `peak.toml`, and 7 cores for the whole peak allow 4.9. The profile was flat: the
kernel took 36%, half for receiving and half for sending 0.23 packets for each one received; the cipher 9%, a third of
it for key expansion; and no function of ours over 3.2%. The hottest instructions were first touches of an object.

The same binary needed 0.88 or 1.19 cores a few minutes apart on an otherwise idle 8-vCPU virtual machine, so alternating
runs could not show 5%. Three variants therefore ran **at the same time** on one machine, each with one worker, 120
vehicles and 72,000 packets/s, without the crash. Their ratios repeat within about 2%. Figures are the node's cores.

| Change | Without | With | Kept |
| --- | --- | --- | --- |
| Defer a reader's wake-up while packets announce more | 0.554, 0.592, 0.587 | 0.520, 0.563, 0.552 | yes |
| Then skip the connection's update after such a packet | 0.520, 0.563, 0.552 | 0.518, 0.559, 0.558 | no |
| Three times the ACK threshold, every ACK aligned to its link's next and padded, and one packet for both copies of a feed | 0.583, 0.574, 0.551 | 0.543, 0.541, 0.517 | in part |
| Of that, aligning the ACKs of large packets | 0.590, 0.518, 0.571, 0.613 | 0.583, 0.509, 0.570, 0.589 | yes |
| Aligning those of small packets too | 0.583, 0.509, 0.570, 0.589 | 0.601, 0.503, 0.567, 0.586 | no |
| Wake-ups 4 ms apart instead of 1 to 2; monitor age +0.6 ms | 0.460, 0.500, 0.473 | 0.446, 0.483, 0.458 | no |
| 8 ms apart; monitor age +2 ms, and +3 ms at p99.9 | the same | 0.440, 0.472, 0.447 | no |
| 1,024 expanded keys for each thread instead of 64 | 0.528, 0.573, 0.461 | 0.568, 0.590, 0.474 | no |
| A whole 8 KiB page for a stream's first large packet | the same | 0.517, 0.559, 0.450 | no: a peer could occupy five times what the memory limits count |
| Fat instead of thin link-time optimization | 0.596, 0.503, 0.558, 0.496 | 0.581, 0.530, 0.540, 0.473 | no |
| jemalloc with huge pages | 0.469, 0.459, 0.479 | 0.480, 0.468, 0.490 | no |

- **Deferred wake-ups** were expected to save 15%, the share of the application's side that is paid for each packet.
  They save 6%, presumably because the data has left the cache when it is read. The signal is a STREAM frame without a Length
  field. A sender whose last bytes would fit only that way keeps one byte for the next packet; otherwise a message
  of an unlucky fixed size would always wait 25 ms. It does not while its writer is blocked: with a 32 KiB window that cost
  some throughput.
- **ACKs in simulation**, packets/s for 120 vehicles: 16,437 before; 15,202 with the threshold alone; 14,487 with one packet
  for both copies of a feed alone; 18,424 with all of them aligned. A monitor causes 45 a second, not the 25 that
  we assumed, because the slower path's deadline often comes first.
- **One packet for both copies** sent the slower path's ACK on the faster link. When that link fails, both paths lose
  their ACKs. Over 200 simulated seeds of F1, the worst age at the 98th percentile rose from 77 to 122 ms, and to 92 ms if
  the faster path had to have received within 25 ms. Dropped. Without it, F1 is unchanged on a busy worker, and F2's
  median gap is 92 ms instead of 82.
- **A `max_ack_delay` of 50 ms** for connections that begin on a busy worker reached few of them: the busy connections
  are the first to connect. The delay cannot change later without a new frame.

Longer batches gain so little that cold connections cannot be the whole cause. What remains is a long tail of about 200
functions, and the kernel's 2.2 to 2.6 µs.
[cache-misses.md](cache-misses.md) continues this.

## Scaling with workers

One node under the load of `peak`, shortened to 24 s and without its crash, on a 32-vCPU virtual machine whose host was
busy: `trenza-lab run --scale F --workers N --threads 16`. Median (worst) of three runs. The generator lagged in 5 of the 12.

| Workers | Vehicles | Packets/s | Node's µs per received packet |
| --- | --- | --- | --- |
| 1 | 72 | 44,000 | 5.1 (8.0) |
| 4 | 288 | 170,000 | 8.1 (8.3) |
| 16 | 1,152 | 690,000 | 7.3 (9.0) |
| 16 | 240 | 142,000 | 9.9 (12.0) |

The cost does not grow from 4 to 16 workers with equal load on each. One worker was cheaper in two of its three runs. A
lightly loaded worker costs about a third more for each packet.

## A pause that follows the load

At 28,000 packets/s, reads 4 ms apart instead of 2 took 0.206, 0.209 and 0.203 cores against 0.228, 0.233 and 0.226, so a wake-up costs about 90 µs.
At 95,000 they gained nothing, and the kernel began to interrupt other cores to free their buffers. The monitor's median age rises by 1 ms.
The pause therefore aims at 160 packets. It is long only on a worker with 512 connections that has sent no large packet, since a pacer tolerates only 3 ms.

The pause is now the driver's timer, while the socket is removed from epoll. By itself that gained nothing, but the application's tasks and handovers no longer wait for it.
A lightly loaded worker still pays about a third more for each packet, presumably because more of its state has left the shared cache.
