# The four congestion controllers compared

All figures are from virtual time, so they do not depend on the hardware. Each is the median of five seeds.

```sh
cargo run -p trenza-proto --example compare_congestion -- "" [directory of Mahimahi traces]
```

One sender runs an upload and a 50 packet/s feed. The queue holds 2 s unless stated. A cell gives the share of the
deliverable rate, then the feed's queueing delay in milliseconds at the median and the 99.9th percentile. On a link
that is slower than the feed, a new sample replaces one that has not been sent.

| Link | `Model` | `MaxFilter` | `Cubic` |
| --- | --- | --- | --- |
| 10 Mbit/s, 30 ms | 99.9%; 3.7, 5.1 | 100.0%; 8.0, 16 | 100.0%; 1,820, 2,000 |
| 10 Mbit/s, 60 ms, 3% loss | 99.8%; 3.3, 5.1 | 100.0%; 34, 79 | 10.3%; 0.5, 2.1 |
| 20 Mbit/s, 30 ms, 5% loss | 99.8%; 3.1, 4.2 | 99.9%; 34, 74 | 6.8%; 0.5, 1.3 |
| 50 Mbit/s, 650 ms, 1% loss | 99.9%; 2.4, 3.8 | 99.2%; 38, 196 | 0.4%; 0.5, 96 |
| 9 Mbit/s, 60 ms, 2% loss, 16 ms jitter | 99.8%; 5.5, 9.4 | 100.0%; 50, 135 | 12.5%; 0.5, 3.5 |
| 10 Mbit/s, 30 ms, 3% loss, 30 ms jitter | 99.5%; 6.1, 11 | 99.9%; 30, 81 | 13.2%; 0.5, 2.9 |
| The same, with a peer that sends no receive times | 99.3%; 8.2, 18 | 99.9%; 30, 81 | 13.2%; 0.5, 2.9 |
| 10 Mbit/s, 650 ms, 1% loss, 30 ms jitter | 99.8%; 5.4, 10 | 99.7%; 71, 261 | 2.1%; 0.5, 84 |
| 2 Mbit/s, 650 ms | 99.9%; 6.7, 13 | 99.8%; 12, 120 | 100.0%; 1,787, 2,000 |
| 256 kbit/s, 650 ms, 3% loss, 30 ms jitter | 98.3%; 55, 64 | 100.0%; 514, 1,026 | 28.3%; 18, 42 |
| The first second of 10 Mbit/s, 30 ms | 88.6%; 3.6, 19 | 94.4%; 15, 58 | 90.9%; 360, 829 |
| The 2 s after a rise from 2 to 10 Mbit/s | 88.3%; 3.7, 18 | 29.2%; 0.6, 2.1 | 99.3%; 319, 382 |
| From 10 s after a fall from 5 Mbit/s, 100 ms to 256 kbit/s, 470 ms, 5% loss | 97.3%; 55, 110 | 96.9%; 143, 198 | 33.9%; 11, 47 |
| 128 kbit/s, 3 s, 5% loss, 60 s queue | 100.0%; 73, 174 | 99.9%; 1,265, 2,250 | 20.8%; 65, 176 |
| 64 kbit/s, 200 ms, 40% loss, 60 s queue | 98.8%; 59, 95 | 47.3%; 116, 5,594 | 98.8%; 325, 1,736 |
| 16 kbit/s, 200 ms, 60 s queue | 99.8%; 219, 363 | 100.0%; 37,511, 47,184 | 100.0%; 59,955, 59,986 |
| After a fade from 2 Mbit/s to 32 kbit/s in 40 s | 100.0%; 149, 401 | 100.0%; 9,348, 13,510 | 100.0%; 4,925, 7,796 |
| 20 Gbit/s, 50 µs, 4 ms queue, timers 2 ms late | 100.0%; 2.5, 2.5 | 99.8%; 0.0, 0.0 | 100.0%; 4.0, 4.0 |

On recorded cellular links, outages set the tail for every controller, so the delays are the median and the 95th
percentile. The RTT is 40 ms, with 1% loss.

| Trace | `Model` | `MaxFilter` | `Cubic` |
| --- | --- | --- | --- |
| ATT-LTE-driving-2016.down | 73%; 16, 283 | 63%; 34, 434 | 44%; 8, 348 |
| ATT-LTE-driving-2016.up | 60%; 26, 227 | 74%; 58, 416 | 64%; 45, 481 |
| ATT-LTE-driving.up | 85%; 31, 82 | 86%; 63, 171 | 97%; 92, 562 |
| TMobile-UMTS-driving.up | 86%; 26, 754 | 76%; 54, 1,274 | 97%; 187, 2,307 |
| Verizon-LTE-short.up | 85%; 13, 100 | 83%; 33, 234 | 39%; 4, 161 |

Where the link drops the excess, a cell gives the share of the rate and the share of packets dropped.

| Link | `Model` | `MaxFilter` | `Cubic` |
| --- | --- | --- | --- |
| 10 Mbit/s, 10 ms queue, 1% loss | 100%; 0.0% | 100%; 5.4% | 35%; 0.1% |
| 10 Mbit/s, 3 ms queue | 95%; 1.3% | 97%; 8.0% | 21%; 2.5% |
| Policer of 5 Mbit/s | 100%; 2.2% | 100%; 11.3% | 95%; 3.3% |
| Policer of 2 Mbit/s, 200 kB bucket, 3% loss | 100%; 5.6% | 100%; 16.0% | 52%; 0.0% |

Where other flows use the same 10 Mbit/s queue, a cell gives this sender's share and the feed's delay as above. The
competing CUBIC is this crate's, not a kernel's.

| Other flows | `Model` | `Competitive` | `MaxFilter` | `Cubic` |
| --- | --- | --- | --- | --- |
| CUBIC, 30 ms queue | 54%; 21, 30 | 51%; 20, 30 | 97%; 28, 30 | 61%; 18, 30 |
| CUBIC, 200 ms queue | 19%; 147, 199 | 50%; 163, 200 | 60%; 184, 200 | 62%; 175, 199 |
| CUBIC, 1 s queue | 17%; 860, 1,000 | 32%; 870, 1,000 | 1%; 884, 1,030 | 66%; 879, 1,000 |
| One with the same controller, 200 ms queue | 50%; 7, 14 | 50%; 7, 20 | 49%; 100, 200 | 62%; 175, 199 |
| Three with the same controller | 26%; 80, 189 | 22%; 64, 2,024 | 23%; 185, 450 | 60%; 1,809, 2,000 |
| Eleven with the same controller | 8%; 143, 284 | 26%; 1,545, 2,219 | 8%; 350, 752 | 40%; 1,839, 2,052 |

In `scenarios/crowded_cell.toml`, 24 vehicles saturate two cells, each with its own modem queues. The feed's age is 36 ms at the median, 91 to 137 ms at p99.9 and 155 to 199 ms at worst
(`trenza-lab run scenarios/crowded_cell.toml --simulate --seed N`, five seeds).
On real sockets, on 8-vCPU virtual machines, five seeds gave 38, 88 to 102 and 155 to 173 ms, and with `--programs` 38, 92 to 145 and 160 to 205 ms. Every check passed in each of these runs.
With `--programs`, the goodput of uploads counts acknowledged bytes.

A download at 20 Mbit/s regains 90% of its rate this long after a NAT rebinding (`measure_rate_recovery` in
`crates/trenza-proto/tests/protocol/recovery.rs`):

| RTT | New port | New IP address |
| --- | --- | --- |
| 30 ms | 48 ms | 78 ms |
| 60 ms | 93 ms | 153 ms |
| 120 ms | 185 ms | 305 ms |
| 650 ms | 977 ms | 1,627 ms |
