# A download's acknowledgments made the feed seconds old

**Found by** an independent check of the transport, by a model.

**How it showed.** A modem had 256 kbit/s up and 50 Mbit/s down. With no fault, a `bulk` download made the feed 5 to 15 s old.

**Cause.** The vehicle acknowledged every tenth packet and every gap: over 400 packets a second, which alone filled the uplink. They bypass the congestion controller and all classes.

**Fix.** A client's link has a budget for such packets, a sixteenth of its estimated rate. Beyond it, neither the number nor the order of large packets causes an acknowledgment, so one is sent in each `max_ack_delay`.
The sender's window already allows for that delay. Small packets, such as commands, and requests for an immediate acknowledgment are treated as before.

Simulated with an RTT of 60 ms and 1% loss, for 21 s:

| Case | Median age before | After | Downloaded before, after |
| --- | --- | --- | --- |
| 50 Mbit/s over 256 kbit/s | 715 ms, and some samples never arrived | 45 ms | 63, 119 MB |
| 150 Mbit/s | 5,084 ms | 45 ms | 74, 351 MB |
| An RTT of 300 ms | 1,430 ms | 165 ms | 61, 104 MB |
| An uplink of 10 Mbit/s | 31 ms | 31 ms | 122, 122 MB |
| Downloads on 2, 3 and 4 connections | Not measured | 50, 86 and 117 ms | |
| On 8 connections | 1,805 ms | 1,156 ms | 52, 73 MB |

## Downloads on many connections

Each connection has to acknowledge within `max_ack_delay` (RFC 9000 section 13.2.1), so eight interleaved downloads still filled 256 kbit/s.

**Fix.** The gateway sees that queue in the receive times. Once it has stood for 100 ms, connections with a backlog take turns in slices of 20 ms (`link/time_slice.rs`), and one packet acknowledges a slice.
A download from a slow source waits for its slice too. A round takes at most 450 ms, and the stall timeout of unsent bytes allows for it. Feeds and messages of under 1,000 bytes do not wait. The protocol is unchanged, and a gateway of release 0.5 behaves as before.

Simulated for 31 s on 256 kbit/s up and 50 Mbit/s down, with 1% loss and an RTT of 60 ms unless stated:

| Downloads | The feed's median and worst age before, ms | After | MB on the link before, after |
| --- | --- | --- | --- |
| 8 | 1,158, and some samples never arrived | 49, 179 | 111, 188 |
| 8 of `standard` | 2,207, the same | 50, 250 | 118, 185 |
| 8 at an RTT of 300 ms | 2,515, the same | 167, 201 | 118, 181 |
| 8 at 650 ms | 1,614, 3,527 | 342, 1,090 | 123, 163 |
| 8 of 2 Mbit/s each | 485, 1,403 | 64, 176 | 68, 67 |
| 30 of 300 kbit/s each | 475, 3,118 | 86, 315 | 11, 38 |
| 32 | 880, 3,407 | 82, 837 | 14, 163 |
| 74 | 931, and some samples never arrived | 224, 1,709 | 6, 60 |
| 8 beside an uplink of 10 Mbit/s | 32, 53 | The same | 194, 194 |

**Cost.** While slices are in use, a response of over 1,000 bytes waits for up to one round behind the downloads of its class. A link has 40 more bytes.

**Rejected.** A receiver that delays its acknowledgments further breaks the RFC, and its sender would repeat the packets. Withheld credit takes effect only after a window of megabytes.

**Mistakes on the way.** Short backlogs passed the others in the link's queue, and so two slow sources took every slice. Writes of 750 bytes counted as messages, so any backlog of `bulk` now needs a slice.

**Still open.** Promise 3 needs about three acknowledgments a second for each of 74 downloads, which is all that the feed leaves of the uplink. Stall probes add to them, and 39 stalls passed the bound, against 66 before.

**Tests.** `slow_uplink.rs`, `regressions/acknowledgments_of_a_download.toml`, and `feed_beside_download_on_slow_uplink` with the programs.
