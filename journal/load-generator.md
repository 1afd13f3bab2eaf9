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
sleep on a 0.5 ms tick instead of waiting on their sockets, since the sender pays for a wake-up.

## Measurements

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

## Outcome

Full size is not reached on one 32-vCPU machine. The generator takes 22 vCPUs and the backend 10 at 1.04
million packets a second, and the run is invalid with a lag of 25 ms. `nat_reboot.toml` at full size is
invalid too (lag 270 ms, measured before mimalloc). What is left to try: a cheaper client send path,
injecting packets without the UDP stack, or a generator on a second machine.
