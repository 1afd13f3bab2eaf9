# A crowded cell

## Problem

In `scenarios/crowded_cell.toml`, 24 vehicles get about 1 Mbit/s each from two cells. The feed was 5 to 7 s old: the vehicles took a
rising baseline for a loss-based flow, switched to CUBIC, and filled their own 1.5 MB queues. Without the switch the median was still 70 ms.

We first blamed the varying share of the cell. One vehicle's trace showed a baseline of 89 ms on a 37 ms route, and the cause was ours. Video could
lead the simulated queue by 24 ms, also during a drain. With video always waiting, no drain completed, each timed out, and the
timeout declared our own queue part of the baseline.

## The lead

Ages are of the feed in milliseconds, as means of two to four seeds. Late frames are those of the recorded trace pair C2. Each row differs from the last in one rule.

| Design | Median | p99.9 | Late frames, % |
| --- | --- | --- | --- |
| The previous controller without CUBIC | 69 | 190 | 4.39 |
| A lead on every slow link | 59 | 142 | 4.45 |
| No lead | 35 | 114 | 4.83 |
| Every drain pauses video at once | 36 | 129 | 4.69 |
| CUBIC allowed (`Competitive`) | 36 | 400 | 4.54 |
| **A lead only below 80% of the recent peak rate; a drain pauses video after two timeouts** | 36 | 115 | 4.59 |

Deleting the lead looked nearly free on the traces, and we did so. A link that alternates between 480 and 1,500 kbit/s each second then delivered 62% of
its frames in time instead of 96%. Making the lead depend on the measured queue gave a median of 40 to 43 ms and 78 to 83% of those frames.
C1, C3 and C4, and the p99 age on all four pairs, did not move.

Six variations took no part in these choices. One seed each, against the previous controller without CUBIC:

| Vehicles; kbit/s each; modem queue | Median and p99.9 before | After |
| --- | --- | --- |
| 3; 4,000 and 3,000; 3 MB | 27, 102 | 27, 66 |
| 12; 1,800 and 2,200; 750 kB | 40, 88 | 30, 91 |
| 16; 1,400 and 800; 100 kB | 49, 180 | 26, 152 |
| 32; 700 and 700; 5 MB | 112, 344 | 46, 172 |
| 48; 450 and 550; 1.5 MB | 99, 282 | 45, 147 |
| 60; 250 and 300; 1.5 MB | 48, 194 | 52, 172 |

## Several senders in one queue

A cell gives each modem its own queue, but a shared backhaul does not. There each sender takes the others' queue for its baseline and adds its own target,
so twelve senders on 10 Mbit/s reached 570 ms within a minute, and kept rising.

| Option | Median queue of 12, ms | Share beside CUBIC, 200 ms queue |
| --- | --- | --- |
| None | 574 | 33% |
| No probes while the baseline is elevated | 526 | 9% |
| Raise the baseline 12 ms short of the measurement | 489 | 8% |
| Raise it by 70% of the elevation | 161 | 7% |
| Drain whenever another sender's drain is seen | 599 | 19% |
| **After repeated rises, keep the minimum RTT and pause for the whole elevation** | 121 | 13% |
| That pause without waiting for repeated rises | 140 | 14%, and 5 to 12 points less after a longer route |

Beside CUBIC the feed waits in that flow's queue under either design (160 and 167 ms), so competing costs the feed nothing there, and gives the upload 52% instead of 13%.
The cost of competing is its false alarms: among three more Trenza senders the p99.9 delay is 2,000 ms instead of 177. `Model` therefore
yields, and `Competitive` is the switch.

A run against the kernel's CUBIC through one `htb` class showed nothing: TCP Small Queues kept the local queue at 10 ms, and both designs
got 56 to 63%. It needs a router between the senders and the queue.

## The gateway's false overload

Late vehicles sometimes took 9 s to open their 75 connections, which broke promise 3 in half of the seeds. Two thirds of the links had 15 to 30 ms
in their own modems, the gateway took that for its own queue, and cut its handshakes to two a second. A delay that only busy links show, while
the worker has no backlog, now counts from 50 ms.

## Constants

The aim was fewer rules. Disabling 30 of them one at a time, on the single-link cases and on 3,000 random schedules, removed four: restoring the rate after a raised
baseline, the minimum length of a jump's interval, the early drain after a lowered baseline, and the smoothness test. The weak links and the shared queue
needed more than that, so the controller has about 17 more constants than before.

## A queue after the detour

The scenario's own seed had a p99.9 age of 268 ms, against 98 ms some commits earlier. The first guess was a regression of the route table. It was none: seeds 1 and 2 had 99 and 102 ms,
and one vehicle of the 24 had every late sample. When the route of 300 ms ended, its flight became a queue of 260 ms on the short route, which the baseline included. Drains of at most 25 ms needed 10 s to remove it,
and the other cell failed after 5 s. The window restarts on a shorter route, but only below the minimum RTT of the last 10 to 20 s, which still dated from before the detour.

A variant with a detour of 10 s and the failure 3 s later, on 36 seeds. Each change is alone:

| Change | Seeds over 220 ms | Worst p99.9, ms | Kept |
| --- | --- | --- | --- |
| None | 2 | 252 | |
| A measurement from before a fall confirms no rise | 3 | 295 | No |
| Drains with doubling margins while the baseline falls | 1 | 316 | No |
| A shorter route is one below the minimum of the last 1.5 to 3 s | 0 | 135 | Except on an erratic link |
| The same, except while yielding to another flow | 0 | 139 | Yes |

Without the last exception, the end of each of CUBIC's cycles restarted the window, which left 3% of a link with a queue of 1 s. Goodput is 1,439 to 1,441 kbit/s in every row.
