# Scheduling by age

## Problem

A link was working or failed, and a backup was dropped while any regular path answered. In `weak_links.toml` (a quarter of its size) the
monitor's p99.9 age was 39.9 s at 48 kbit/s, 39.7 s at 128 kbit/s, 31.4 s at 40% loss and 2.2 s at an RTT of 6 s, beside an idle satellite link.

All figures are simulated unless they say otherwise. "Schedules" are 10,000 of `explore` from seed 7100000.

## What decides

| Option | Outcome |
| --- | --- |
| Predict each link's age from its rate, loss and RTT | Not built as the main rule. The estimates are wrong exactly when it matters: the rate had a floor of 94 kbit/s, a link with 6 s of delay gave no RTT sample at all, and at 128 kbit/s the minimum RTT rose to our own queue of 0.78 s |
| Measure the age of the oldest unacknowledged byte | Chosen. One signal covers every cause. The first version gave 596, 591, 426 and 1,304 ms |

Prediction stays for what has no age: datagrams, and the flow control credit of a feed's receiver. Without it, a feed with a 16 KiB window
stalled while its credit crawled over the weak link. It gains little on the schedules (geometric mean age 273 against 276 ms).

## How the backup carries the feed

| Option | Outcome |
| --- | --- |
| Admit the backup to the ranking | Not built. Every packet that is overdue on the weak link would be paid for again on the metered one |
| Treat the weak link as dead, and try it now and then | Not built. Each trial costs a sample 600 ms |
| A mirror beside the regular links | Chosen. The backup's acknowledgments take longer than the age limit, so they do not hide a late regular link, and no separate test traffic is needed |

At first the mirror ran only while a regular link worked. A link with seconds of delay changed state 13 times a second, and each change
sent the satellite's flight again. With the mirror as the only way onto a backup, and the packet spacing below, metered bytes fell from 1.19 to 1.05 MB.

## Each change alone

Each row disables one change, on five seeds of the full scenario and on the schedules. The reference had no violation, 795 to 820 kB of metered
data, and 17 failing schedules with a mean age above ideal of 919 ms.

| Without | Scenario | Schedules |
| --- | --- | --- |
| Packet spacing of RTT/16 in the mirror | 890 to 925 kB; p95 age 352 instead of 398 ms | The same |
| A hold that grows to 3 s (300 ms instead) | 762 to 780 kB; p99.9 at 128 kbit/s 720 to 780 instead of 620 to 710 ms | 15% fewer metered bytes. We settled on 2 s |
| The limit on stall probes under 200 kbit/s | 12 to 56 violations. On an only link of 128 kbit/s the median age is 15 s instead of 0.1 s | 934 ms |
| No minimum share against the feed | 878 kB | 940 ms, but 12 failures |
| The feed's credit for stall probes | Up to 1,900 metered bytes after the recovery, instead of 65 | 928 ms |
| The delay of late packets as a lower bound of the RTT | 0 to 4 violations, 835 to 868 kB | The same |

Spacing is a real trade-off. It costs 45 ms at p95, and saves 11% of the bytes. It also halves the packets, and so the cases in which a
packet and its repetition are both lost. Those cost a satellite round trip, and decide p99.9 on a link with 1% loss.

A retransmission is no longer copied to a link that still holds the chunk. When both links' rates fell, the feed had tripled its own rate:
30 seeds of `cell_rate_fall.toml` had 26 violations before, and 4 after.

After later changes to the stall probes and the controller, two of the scenario's five seeds have one violation each. They are not traced.

## Failures and wrong guesses

- **A link whose RTT jumped never learned it.** Each late acknowledgment ended an "outage", whose samples are discarded, and the link failed again before the next.
- **Fixing that produced 400 violations.** The emulator kept packets in order when the RTT fell from 6 s to 30 ms, so for 3 s the link was usable
  by the checker's definition and delivered nothing new. The old code passed only because every flow had a backlog that trickled in stall probes.
  Packets now pass each other after such a fall. The sender treats the overtaken ones as lost to an outage; as congestion, they held the rate at 32 kB/s for seconds.
- **The age limit followed the minimum RTT,** which followed our own queue: p99.9 was 1,080 ms at 128 kbit/s. Capping that rise gave 740 ms.
- **Trusting the gateway's overload report** is not enough, because it is inferred from the delays of the clients' links. The backup's RTT now has to confirm it.
  We first blamed the report for ages of 1.3 s, whose cause was a least RTT that included the initial guess of 150 ms.
- **The controller's rate as the test for a slow link** undershoots after a fall. Links of 250 kbit/s then lost their stall probes: 203 to 607 violations instead of 94. The rate that is delivered under a standing queue does not undershoot.
- **Holding back early stall probes while the feed waits** gained nothing (919 ms), and 150 ms more doubled the schedules near the bound, from 31 to 66.
- **Taking the backup off standby when the regular links are late** found a rebound NAT mapping, but raised p99.9 at 48 kbit/s from about 615 to as much as 1,026 ms. The client now only probes it.
- No gain: ending repetition on a slow link, accepting RTT samples after a second of late packets, and declaring all packets before an outage's end lost at once.

## What is left

- On an only link, what was queued before a fall of the rate still has to drain. After a jump of the RTT to seconds, the feed pauses for two round trips.
- At 96 kbit/s with 75 flows, acknowledgments of the gateway's stall probes take so much that a 64 kbit/s feed does not catch up.
- While a link is too slow for the feed, the feed still takes nearly all of it, as the test for releasing the backup. Status messages get about ten small packets a second.
- A code that repairs two consecutive losses at the same overhead would remove the remaining tail on satellite links.

## Stall probes beside the mirror

The throttled-modem process test passed its bound of 1.18 s in a third of its runs. A trace showed a stalled `standard` stream
being probed on the satellite link every 22 ms, beside a mirror that used 90% of it. The queue overflowed, and the feed lost a round trip.
The first guess, a cold congestion window, was wrong.

| Change | Runs past the bound | Worst age |
| --- | --- | --- |
| None | 8 of 24 | 1,305 ms |
| No probe on a mirroring backup while the same bytes are in flight there | 11 of 30 | 1,338 ms |
| No remainder for a probe whose bytes become pending again, which restarted it without end | 8 of 30 | 1,307 ms |
| Both | 0 of 30 | 715 ms |
