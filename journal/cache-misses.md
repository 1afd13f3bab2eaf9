# Cache misses of a busy worker

## Problem

After [worker-batching.md](worker-batching.md), `peak.toml` cost 6 to 7.6 µs for each packet, depending on the machine, and
7 cores allow 4.9. The profile was flat, and the guess was too many instructions. But one bulk connection runs the same code,
cipher included, in 1.15 µs. A pointer chase explains the rest: on these virtual machines a load from a 4 MiB array takes
170 ns, so the third-level cache does not help. Independent loads from 64 MiB take 13 ns each. Each unforeseen miss is thus 2.5%
of a packet, and the 82 cache lines that were prefetched for each packet were not free either.

Variants ran at the same time on one 8-vCPU machine, each with one worker and without the crash: `peak` with 121 vehicles,
`peak_uniform` with 60 or 96. Figures are the node's cores, and compare only within a row.

## Kept

| Change | Load | Without | With |
| --- | --- | --- | --- |
| All of them | `peak` | 0.450, 0.446, 0.438 | 0.393, 0.395, 0.398 |
| | `peak_uniform` | 0.543, 0.543, 0.506 | 0.440, 0.432, 0.396 |
| 1 to 6 below | `peak` | 0.494, 0.514, 0.477 | 0.442, 0.455, 0.428 |
| 6 alone, in the build with a 60 ms delay | `peak` | 0.452, 0.425, 0.434 | 0.441, 0.411, 0.421 |
| 7 and 8, built without link-time optimization | `peak` | 0.442, 0.459 | 0.433, 0.442 |
| | `peak_uniform` | 0.337 | 0.320 |
| Of 1, grouping the feed's acknowledgments too | `peak` | 0.447 | 0.432 |
| Of 3, prefetching links when the application writes | `peak` | 0.444 | 0.440 |
| Of 5, 2 KiB instead of 8 KiB pages | `peak` | 0.394, 0.380 | 0.391, 0.375 |
| | S3, Gbit/s for each core, mean of 14 | 10.9 | 10.6 |

Changes 1 to 5 were otherwise not timed apart; their shares of the `peak` profile are in parentheses. The feed's age at p99.9
was 38.9 to 39.2 ms before and 38.7 to 39.0 after, and 57.1 to 57.5 against 56.6 to 57.4 in three simulations of `path_churn`.

1. **One timer for a link's delayed acknowledgments**, which leave together (timers 2.9% to 1.5%).
2. **No general update** after plain stream data, an acknowledgment or a read. This had gained nothing before, presumably because every
   path was prefetched anyway.
3. **Prefetching by kind of work**: one path, the receiving half of the streams, and two fields of the link.
4. **One expanded key for each use and thread** instead of 64. An expansion takes 120 ns; freeing a cold entry took longer
   (sealing 2.8% to 1.9%).
5. **Small stream pages and three streams outside the tree** (STREAM frames 9.0% to 6.3%). The first page used to double three times,
   and copied cold bytes each time. Small pages may cost S3 3%, but returning to large ones after a large burst
   gained nothing (9.7 against 9.9 Gbit/s).
6. **A per-thread stack of freed blocks** in front of mimalloc, whose next free block is usually cold.
7. **Prefetching for the next three packets while one is processed**, instead of for the whole batch first.
8. A short header goes straight to its connection, and a pending `accept` that is polled again leaves the connection alone.

S3 rose from 9.7 to 10.6 Gbit/s for each core. Most of that is the lab's verification of content in one pass, which noq's server
shares. S1 first rose by 0.35 KiB: boxing the key update secrets left the connection in its size class, and the stack held 128
blocks of every size. The secrets are inline again, and the stack holds 16, or 64 of a page size.

## Rejected

| Change | Without | With | Note |
| --- | --- | --- | --- |
| A 60 ms acknowledgment delay for connections without `realtime` data, agreed with ACK_FREQUENCY | 0.442, 0.455, 0.428 | 0.441, 0.448, 0.424 | Expected to save 10%. It sent 11% fewer packets, and user time rose by most of what the kernel saved |
| Prefetching stream pages for writing and reading | 0.411 | 0.407 | Each half alone: 0.424 and 0.423 against 0.421 |
| Skipping obsolete timers without loading their connection | 0.440 | 0.439 | |
| Prefetching for the queue of updates | 0.431 | 0.433 | Removed |
| Non-temporal prefetches | 0.440 | 0.447 | |
| Prefetching the datagram | 0.395, 0.391 | 0.396, 0.393 | |
| 160 messages in a batch instead of 64; 32 | 0.442; 0.440 | 0.455; 0.440 | |
| Running the readers before the send call | 0.391, 0.375 | 0.390, 0.375 | Median age 0.14 ms lower |
| Waking a deferred reader at 7,000 bytes | 0.395, 0.391 | 0.400, 0.397 | |
| No repeated ACK frames on other paths | 0.377, 0.374 | 0.375, 0.374 | |

Other AES-GCM libraries, in ns to open a packet with an expanded key, and with the expansion:

| Bytes | aws-lc-rs | ring | aes-gcm | graviola |
| --- | --- | --- | --- | --- |
| 43 | 127, 250 | 131, 247 | 166, 243 | 146, 409 |
| 1,415 | 236, 354 | 280, 389 | 836, 785 | 370, 692 |

Integer durations were not tried: `time.rs` had 0.7% of the samples, mostly as the first load of an object.

## Updates that change nothing

A timer entry whose deadline has moved no longer causes an update, nor does accepting, stopping or querying a stream, and the allocator prefetches its
next block. With the [longer acknowledgment delay](acknowledgment-delay.md), a node went from 0.488, 0.488 and 0.499 cores to 0.454, 0.462 and 0.454, and the load generator
saved 5%. The timers alone gave 0.561, 0.594 and 0.535 against 0.598, 0.612 and 0.538. The others were not timed apart; each was under 1% of the profile.

A client also replaces such entries before it sleeps. The agent woke 307, 298 and 292 times a second instead of 392, 385 and 360, and took 4.9, 4.9 and 5.6% of a core
instead of 5.5, 5.2 and 6.0.

The first version of the timer kept the deadline after moving it 1 µs into the future. A connection that was updated at every step then never reached it.

| Rejected | Without | With |
| --- | --- | --- |
| Reading 256 messages and sorting them by connection, so that state and key are loaded once; 28,000 packets/s | 0.206, 0.209, 0.203 | 0.210, 0.213, 0.207 |
| The same with 512 messages at 95,000 packets/s | 0.532, 0.534 | 0.536, 0.558 |
| A core for the worker alone | 0.440, 0.433 | 0.431, 0.444 |

Sorting did lower key expansion from 2.9% to 1.8% of the profile, but sorting and reloading the datagrams took as much.

## What is left

Of about 5.4 µs in `peak`, the kernel takes 2.1: 1.2 to receive, and the rest to send about one message for every six packets.
The cipher takes 0.7, and the application with its copy and verification 0.7. The remaining 1.9 has no part above 0.15.

[handshake-cost.md](handshake-cost.md) has the handshakes.

The published `forward-5000` and `agent` figures rose with a change of machine. Both versions at the same time on one machine, with
all of the release's other changes: 17.4 before and 15.8 µs after for each forwarded record, and 5.4 and 5.8% of a core for the agent.
