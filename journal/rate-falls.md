# Queues after a stall or a fall of the rate

## Problem

In 21 of 100,000 random schedules, packets took over a second to cross a working link. When both cells of 60 vehicles of `peak`
fell to 333 kbit/s for each, 184 stalls passed the bound (mean of eight seeds). This had been put down to physics: a sender has
one round trip in flight before it can know. Tables of the bytes sent in each 20 ms showed three to ten times that much.

`unavoidable_violation_count` now separates the two. It uses only the arrival times of packets that were sent before any feedback
on the fault could exist. None of the stalls in the shared cells was unavoidable.

## Causes

The byte counts are from `tests/protocol/queues.rs`: before the change, and the bound that the test now asserts.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A flow that used a tenth of its window filled the rest with retransmissions | The flight is limited in time too (`silence.rs`) | 377 kB | under 40 kB |
| The first link's traffic moved to the second at that link's old rate | A late ACK makes the other links forget their unused window | 123 kB | under 35 kB |
| The window grew with the queue on the way back, at both ends | Beyond 20 ms it follows at 5% of real time | 113 kB | under 90 kB |
| The window covered 33 ms of ACK delay, however often ACKs came | It covers the measured bytes, and a saturated uplink asks for 100 ACKs a second | 86 kB | under 66 kB |
| A link returned from a long outage at its old rate | The window restarts after 2 s and three RTTs | 142 kB | under 32 kB |
| On a shorter route a window of packets arrives at once, and the estimate rose tenfold | Arrivals cannot be faster than the sending plus the queue | Seed 1071899: 14 of 16 runs fail | 2 |
| | Simultaneous arrivals behind an apparent queue are skipped | Seed 1017684: 4 of 16 | 0 |
| A full queue restored the old RTT, and 85% was dropped for 1.7 s | Three ACKs in a row with mostly losses restart the window | Five schedules: 39% of runs fail | 13% |
| CUBIC started on a rising baseline alone, and queued 1.4 s | It also needs a fall of the sender's rate | Seed 3042903 fails | Passes |
| A drain timed out by the current RTT, so 250 ms of the sender's queue became the baseline | It times out by the longest RTT | One trace | Not measured alone |

Stalls past the bound in `regressions/cell_rate_fall.toml`, as means of 4 to 16 seeds:

| Variant | Stalls |
| --- | --- |
| Start | 47 |
| The time limit, without the next row | 35 |
| A suspect link makes the others forget their window, with or without the time limit | 6.5 |
| And the measured ACK margin | 3.8 |
| And a late ACK as the trigger, since a link that still delivers is not suspect | 4.6 |
| And a rise of the RTT extends the time limit only once a later packet confirms it | 0.25 |

At full size, 184 became 0.25 in eight seeds at fd51e31. At e0f8395, 16 seeds have a mean of 0.94, all in four of them, and none is unavoidable.
The time limit was useless there until the last row: the first late sample extended it, while the
simulated queue still drained at the old rate.

On one saturated link that falls to between a twelfth and a thirtieth, with a deep queue and eleven flows on each of eight vehicles:

| Variant | Stalls, mean of six links | Longest, in bounds |
| --- | --- | --- |
| Fixed margin | 47 | 1.65 |
| Measured margin whose peak decays by 2% with each ACK | 34 | 1.51 |
| And 100 ACKs a second | 28 | 1.42 |
| **The same with a decay of 0.3%** | 34 | 1.50 |

Seven of these are unavoidable. The rest come from the remaining 15 to 40 ms of margin, which is needed for jitter and one lost ACK. With the faster
decay each lost ACK stopped the sender, and the feed's p99.9 queue passed 8 ms in 17 of 100 seeds instead of 3.

## Costs

- A route that becomes 100 ms longer is used to 86% in the next 10 s instead of 91%.
- On the recorded traces the confirmation costs 1% of the goodput. Ages and late frames did not move.
- Beside CUBIC the median shares stayed within three points, over 60 to 100 seeds.
- A worker with under 512 connections sends up to 2.5 times the ACKs for a saturated uplink. A busy one is not asked.

## What failed

| Attempt | Result |
| --- | --- |
| Charging packets with only an ACK to the simulated queue | 15 instead of 7 of about 24,000 schedules passed the bound |
| Charging IP headers | No gain, and 94% instead of 98% of 256 kbit/s in one seed |
| 100 ACKs a second for downloads too | They fill a slow uplink: three schedules failed four times as often |
| Skipping arrivals 32 times faster than the estimate, corrected for packet size | Beside CUBIC the estimate really is that low: 9 of 100 seeds got under a quarter of the link, not 4 |
| Lowering the estimate, not the window, on heavy loss | 33% instead of 13% of the five schedules' runs fail |
| A floor of 20 kB/s for the estimate | Within the noise |
| Forgetting the window of a saturated link too | Just after an ACK it looks unused. An upload's gap at a failover rose from 81 to 104 ms |
| Counting the pause after a late ACK as the link's time | 79% instead of 96% of the rate in the 3 s after a fall |

## Slow recoveries in R1

In 200 runs on an idle machine, one took 443 ms and the rest at most 94 ms. On a loaded machine, 2 of 80 took over 500 ms; the seed of the slower one gave
about 75 ms in four later runs. The figure counts any 100 ms with under 90% of the rate, so one thread that is descheduled for over 10 ms would explain it.
That was not proved with a trace.

At e0f8395, six virtual machines ran the same 50 seeds of R1 with `--jobs 5`. No seed took over 150 ms on two of them, and most slow runs were on the one with the most steal time:

| Stack | Steal time, s | Median, ms | Runs over 150 ms |
| --- | --- | --- | --- |
| Library | 26 | 75.3 | 0 |
| Library | 46 | 75.6 | 2 |
| Agent | 75 | 75.7 | 0 |
| Agent | 92 | 77.3 | 1 |
| Agent | 132 | 77.0 | 1 |
| Library | 239 | 79.8 | 11 |

None of 250 runs of R1-port on five other machines was slow. With `--jobs 10` on the last machine of the table, the emulator lagged and 24 of the library's 50 runs of R1 were slow,
five of them until the run ended.

## Probes beside a late link

A model traced seed 21 of `cell_rate_fall`. Both modems had a queue, of about 1.3 and 0.8 s, and no acknowledgment had yet shown which was longer. A stream's first probe took only the longer one.
While the first link is late, a second regular link now gets every probe, unless its own probes have a backlog.

| Variant | Failing seeds of 1 to 60 | Of 61 to 150 |
| --- | --- | --- |
| Before | 3 | 2 |
| **A second link at once** | 1 | 2 |
| A second link despite its backlog | 1 | Not run |
| Ranking by the age of the latest delivered packet | 1 | 2, together with the second row |

The gain is small, and may be partly noise. Seeds 9, 83 and 150 fail with and without it. It costs one more small packet for such a probe.

## 75 flows at a cell's edge

In `many_flows_at_a_cell_edge`, 5 Mbit/s fall to 400 kbit/s while the RTT rises to 100 ms. The first 20 stalls of each of three seeds begin in the second of that fall.
In one trace, about 57 kB had left by the last acknowledgment that looked normal, and 76 kB by its timeout 35 ms later. The bound allows for about 68 kB.
A sender would have to stop within 17 ms of an acknowledgment, with 10 ms between them and 5% loss. That was not tried, since the table above shows what a shorter margin costs.
