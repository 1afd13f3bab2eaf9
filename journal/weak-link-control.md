# Congestion control on weak links

## Problem

The capacity estimate had a floor of 94 kbit/s. On a slower link the model believed that its queue had drained, the baseline adopted that queue, and it grew
to 4.8 s at 48 kbit/s and 33 s at 16 kbit/s. Figures are medians from the `weak`, `joined` and `detour` cases of `examples/compare_congestion.rs`.

## The floor

Removing it cured those links, and broke something worse. A CUBIC flow's growing queue looks like a link that is slower than whatever we send, so the estimate halved
each round trip, down to 1.5 kB/s. We noticed only after adding the share of the feed that is sent on time, and cases that start when CUBIC joins.

| Design | Queue at 48 and 16 kbit/s, ms | Feed sent on time when CUBIC joins a 1 s queue, worst seed |
| --- | --- | --- |
| A fixed floor of 94 kbit/s | 4,808; 33,130 | 92% |
| No floor | 70; 230 | 39% |
| A constant delay raises the estimate again | 70; 223 | 78 to 86% |
| The estimate stays at 192 kbit/s until the delay has grown for 1.5 s | 69; 220, but 852 at 128 kbit/s | 93% |
| That floor for the feed's pacing only | 71; 198 | 95%, but estimates stayed at 10 kB/s for seconds after a link had recovered |
| **96 kbit/s for both, lowered to half of the delivery rate once the delay has grown** | 87; 224 | 88 to 95% |

The two cases cannot be told apart during the first second, so the wait is a trade: 2.5 s gives 95 to 97%, and a p95 queue of 1.3 s instead of 0.4 s after a fall to 48 kbit/s.

## Other changes, each by itself

| Change | Case | Without | With |
| --- | --- | --- | --- |
| The baseline does not follow a delay that grows by over 2% | A feed 7% faster than its link | 1,742 ms | 25 ms |
| An expired minimum RTT does not hide the queue | 2 Mbit/s falls to 16 kbit/s | 1,826 ms | 279 ms |
| A constant long delay does not lower the estimate | Feed sent on time after the RTT rises to 2 s | 74% | 100% |
| | Rate after a rise from 30 to 300 ms at 1 Mbit/s | 58% | 78% |
| Each ACK lets one `realtime` packet pass a full window | Feed sent on time after the RTT rises to 2 s | 87% | 100% |
| A drain's timeout goes on while the queue is long | Seeds of 40 under 85% after a fall to 256 kbit/s at 650 ms | 8 | 0 |
| A downward jump needs an unexpected queue | Worst video delay on 500 kbit/s, with two gateways | 281 ms | 95 ms |
| Two `realtime` packets fewer after a late ACK (measured with three fewer) | Stalls in 50 seeds of `cell_rate_fall` | 68 | 46 |
| A probe after a much longer route | Seeds of 40 under 86% after a fall to 384 kbit/s | 3 | 2, which is within the noise |

Of 5,000 random schedules, 6 failed before these changes and 4 after all but the last three.

## What failed

- **The packet for each ACK, without a condition.** After a fall of the rate it kept the queue long: 68 stalls instead of 28. It now needs a steady delay and twice the floor.
- **Pacing the feed by the recent peak of the estimate**, since unpaced ACKs lower the estimate itself. One high sample kept 38 s of queue at 16 kbit/s.
- **A drain timeout of two current RTTs.** In 1 of 40 seeds the tail of our own queue became the baseline. Two peak RTTs left the link idle for 20 s. It is now one of each.
- **A minimum of one or two packets for a jump.** It hid the idle intervals that caused false jumps, and a link that returned from 16 kbit/s stayed at 1% of its rate.
- **Three quarters of the capacity for `realtime` data behind a long queue.** The queue then outlasts the drain timeout: 3 s at 16 kbit/s.

## Reordering

With one-byte packet numbers, a packet that 128 others overtook could not be decrypted. Two bytes cost 0.5% of a feed's packet. That left 2 to 4% of the rate with 30% of the packets
late by 170 or 1,200: they counted as congestion, and ACK frames with the newest 64 ranges never showed otherwise. An ACK frame now has the newest and the oldest 32 recent ranges,
and losses do not count while the latest watched one was spurious. The rate is 73 and 65%; the rest is retransmissions.
