# Jitter of 160 ms collapsed a link's rate

**Found by** an independent check of the transport, by a model.

**How it shows.** On a lossless link of 10 Mbit/s and 50 ms, an upload got 0.4 to 0.5 Mbit/s with `jitter_ms` of 160 or more, and 9.3 Mbit/s with 120. Feeds kept the bound. Release 0.4 does the same.

**Cause.** Packets that keep their order wait for each other, so their delay approaches the jitter's maximum as the rate grows. In a trace, the baseline was 86 ms, and samples without any queue had up to 140 ms.
The model took that for its own queue and lowered the rate.

**Fix.** The acknowledgments' delay does not depend on the sender's rate, so it shows the jitter's range. If that exceeds 45 ms and both directions change that much between samples, `congestion/model/jitter.rs` raises every sample to the top of the range.
The other cases of `compare_congestion` are unchanged.

Simulated on 10 Mbit/s and 50 ms, an upload beside a feed:

| `jitter_ms` | kbit/s before | After | The feed's median and p99 age before, ms | After |
| --- | --- | --- | --- | --- |
| 50 | 9,391 | 9,391 | 51, 61 | 51, 61 |
| 120 | 7,312 | 7,842 | 78, 106 | 78, 109 |
| 160 | 928 | 8,384 | 82, 105 | 98, 157 |
| 200 | 347 | 7,821 | 94, 124 | 114, 175 |
| 300 | 203 | 3,724 | 131, 175 | 152, 194 |
| 500 | 105 | 1,340 | 216, 306 | 230, 346 |

**Cost.** The feed shares a full link, as the table shows. On 1 Mbit/s with 200 ms of jitter, its p99 age rose from 141 to 260 ms.

**Tried.** Looser conditions filled the link at 300 and 500 ms too, but took the queues of slow links for jitter: a link that recovered from 16 kbit/s got 22% instead of 95%, and a feed beside 74 handshakes was 650 ms old instead of under 525.
So a delay beyond 300 ms counts as a queue, and the range does not grow while the peer sends large packets.

**Limits.** Jitter in only one direction, a peer without receive times, and a transfer in the other direction leave the rate as it was.

**Tests.** `fills_a_link_whose_jitter_exceeds_its_rtt`, and `upload_rate_with_jitter` with the programs.
