# Unexpanded packet keys

## Problem

A connection may take 10 KiB. Measured as resident memory over 180,000 key sets, its four 1-RTT keys from rustls and
aws-lc-rs took 2,810 bytes: round keys and GHASH tables in several allocations. They were also slow. Sealing and opening
a 250-byte packet took 0.3 µs with one connection and 2.1 to 3.2 µs with 90,000 in random order, so nearly all the time
went to cache misses.

## Options

1. **rustls's keys.**
2. **Store the 16-byte key, and expand it at use**, with a 64-entry cache for each thread. The cipher is still aws-lc's.

`cargo bench -p trenza-proto --bench cryptography`, the two builds alternately, three runs each, on a shared AMD EPYC
virtual machine under a load of 15 to 40. Times are one seal plus one open, in µs; connections take turns packet by
packet, which is the worst order for the cache.

| Connections | Bytes | rustls's keys | Unexpanded |
| --- | --- | --- | --- |
| 1 | 250 | 0.30, 0.35, 0.39 | 0.37, 0.35, 0.35 |
| 1 | 1,452 | 0.62, 0.63, 0.77 | 0.72, 0.67, 0.55 |
| 500 | 250 | 0.39, 0.53, 0.58 | 1.02, 0.91, 0.79 |
| 500 | 1,452 | 0.64, 0.79, 0.96 | 1.20, 1.20, 1.36 |
| 90,000 | 250 | 2.28, 2.08, 3.23 | 1.79, 1.83, 1.60 |
| 90,000 | 1,452 | 2.69, 3.09, 3.39 | 2.07, 1.93, 2.52 |
| Memory for each connection | | 2,810 bytes | 481 bytes |

In two other runs the cold 250-byte case took 2.66 and 2.69 µs with unexpanded keys, so the gain in time is within the
machine's noise; the gain in memory is not.

## Decision

Unexpanded keys: 420 MB less at 180,000 connections, and no slower there. The loss is about 0.25 µs a packet with a few
hundred connections, whose keys would have stayed in the processor's cache; a node of that size has time to spare. A
batch of packets for one connection pays for one expansion.

The guess that this would bring the cold case near the warm one was wrong. Expansion costs about 0.25 µs, as aws-lc-rs
allocates and erases a context each time, and the rest is presumably the misses on the key set and the two small boxes
behind rustls's trait objects. Holding the keys inline would remove two misses; it has not been tried.

The cache now has one entry for each use ([cache-misses.md](cache-misses.md)).

The next generation's keys are derived at first use, not in advance. RFC 9001 section 6.3 warns that this can show in
timing whether a Key Phase bit was flipped; here that happens once for each generation.
