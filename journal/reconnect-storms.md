# Reconnect storms and overload

## Problem

After the node crash in half of `peak.toml`, monitors needed 4.1 s to reconnect and all flows 13.7 s, against goals of 3 and
10 s. In simulation, where CPU time is free, they need 2.4 and 4.0 s; 2.3 s of that is the vehicles' verdict that the node is dead. So
the rest was queueing at the surviving nodes. Reading the code gave three causes:

1. The handshake that a vehicle needs for its verdict waited behind other vehicles' 75 reconnects.
2. A dial that had no answer after 2 RTT + 250 ms started another handshake on the next link, and each retransmitted Initial
   packet took its own place in the queue. A long queue thus grew longer.
3. Uploads caught up at the rate of their links, several times their usual one, and overflowed the sockets.

## Decisions

- **The class is in the length of the first destination ID.** A transport parameter would need the ClientHello to be
  decrypted and parsed for every waiting handshake. The length survives a Retry in its token. Anyone can claim
  `realtime`, so the others keep one start in eight. An observer learns which connections are `realtime`, as their timing shows anyway.
- **A handshake's datagrams share one queue entry**, and a dial that is not `realtime` waits up to 2 s on a healthy link.
- **An overloaded worker withholds credit from `bulk` streams.** Dropping their packets would waste the kernel's share of
  the work, and the congestion controller ignores random loss. Not reading them would fill their windows, 512 KiB each.

## Measurements

`peak.toml` shortened to 45 s, with one worker for each of three nodes, on an 8-vCPU virtual machine that also ran the load
generator. One run each; the generator lagged by 6 to 18 ms at p99.9, so half of them are not valid. The first two decisions were not timed apart.

| Vehicles | Variant | Monitors, s | All flows, s | Stalls past the bound | Socket drops | Video on time, % |
| --- | --- | --- | --- | --- | --- | --- |
| 240 | Before | 2.8 | 11.0 | 55 | 71,604 | 85.8 |
| 240 | Queue and dials | 2.6 | 5.1 | 0 | 0 | 95.4 |
| 240 | And withheld credit | 2.8 | 5.8 | 0 | 0 | 94.8 |
| 240 | And a handshake in every round of a backlog | 2.8 | 6.4 | 0 | 0 | 94.7 |
| 324 | Queue and dials | 2.9 | not within 27 | 239 | 89,318 | 72.4 |
| 324 | And withheld credit | 2.9 | 8.5 | 27 | 56,957 | 88.9 |

At 324 vehicles, two workers have about as much steady load as they can carry. Withheld credit matters only there, and does
not make up for a cluster that is too small.

With batching on busy workers and timers that wait for a backlog, three valid runs each gave 2.6 to 2.8 s for monitors, 5.5 to 6.7 s
for all flows at 240 vehicles and 5.4 to 7.0 s at 324, and no stall. Half of the peak, also shortened, ran three times on 32 vCPUs of a
busy host, none of them valid:

| Generator lag p99.9, ms | Monitors, s | All flows, s | Stalls past the bound |
| --- | --- | --- | --- |
| 15 | 3.02 | 9.7 | 0 |
| 280 | 2.8 | 8.5 | 0 |
| 565 | 3.4 | 22.7 | 5,184 |

## Full handshakes

Of S4's 460 µs, rustls takes 60%: two P-256 verifications 29%, X25519 9%, the signature 6%. The kernel takes 11% and the allocator 7%.
Twice noq's rate needs about a sixth less. Parsing the certificate without its extensions removes part of another 2.7%, and jemalloc gave 4 to 7%.
Caching verified chains would give 15%, but only because the benchmark's 32 vehicles repeat their full handshakes; real
ones resume. It was not done.

## A short pause is no overload

The full peak on 24 gateways delivered 96% of its payload, and 80% after the crash, with workers at 40 to 70% of a core. A backlog of 20 ms
withheld credit from uploads for a second, and a virtual machine is descheduled for that long about as often. One run each on one worker:

| Load | Backlog that counts as overload | Goodput | Video on time | Monitor age p99.9 |
| --- | --- | --- | --- | --- |
| 192 vehicles, stopped for 25 ms every 0.7 s | 20 ms | 65% | 100% | 52 ms |
| | 100 ms | 100% | 100% | 53 ms |
| 408 vehicles, 1.6 times the worker's capacity | 20 ms | 26% | 46% | 87 ms |
| | 100 ms | 50% | 84% | 174 ms |

100 ms is the default. It costs the feed some latency only on a worker that cannot keep the promises anyway.
