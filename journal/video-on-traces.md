# Video and the monitor on recorded cellular traces

## Problem

Cases C1 to C4 of `trenza-lab compare` run a monitor, 600 kbit/s of video with an 800 ms deadline, and an upload on two
recorded uplinks. The target is half of the best peer's late frames and p99 sample age. Trenza had 3.4%, 18.7% and 1.4%
late frames in C1 to C3, against 6.1%, 7.7% and 2.4% for tquic's redundant scheduler.

`scenarios/traces/` has the same cases for `trenza-lab run --simulate --trace-directory`. The figures below are from
simulations of one vehicle at the trace offsets that `compare` derives from seeds 1 to 40: the mean share of late frames,
and the geometric mean of the p99 age. Differences under 0.2 points or 5% are noise. C4 was not used for tuning.

## The physical limit

An ideal sender knows both traces in advance, pools their delivery opportunities at 1,400 bytes each, sends every sample
once, sends no upload, and starts only frames that will arrive in time.

| | C1 | C2 | C3 |
| --- | --- | --- | --- |
| Late frames, %: limit | 1.85 | 2.77 | 0.03 |
| Before | 5.55 | 10.32 | 0.60 |
| After | 4.35 | 6.23 | 0.41 |
| p99 age, ms: limit | 184 | 127 | 45 |
| Before | 513 | 302 | 151 |
| After | 495 | 303 | 154 |

The offset matters more than the sender. In C2, the limits for seeds 1 to 5 are 0, 2.7, 0, 8.1 and 16.8% late frames,
and 63, 190, 51, 783 and 1,704 ms. The median of five runs is therefore the single run of seed 2, in which one link is
dead for 10 s and the other offers little more than the video's rate.

## What was kept

The wrong guess was that frames are late because they are stuck in a stalled modem. Most are late because the capacity
stays a little below the video's rate for seconds. Earliest deadline first then starts every frame just too late.

Each row is that change alone, with 5.48, 10.12 and 0.81% and 498, 299 and 170 ms as its baseline.

| Change | Late frames, % | p99 age, ms | Cost |
| --- | --- | --- | --- |
| A frame that is predicted to be late goes last | 4.87, 7.28, 0.40 | 508, 300, 145 | Large frames are deferred first |
| No realtime repetition while video waits for a link with under 0.5% loss | 5.06, 8.36, 0.44 | 494, 287, 155 | A sample lost at that time waits for its retransmission |
| Video's predicted arrival follows a falling RTT at once (measured for all classes) | 5.56, 9.47, 0.62 | 514, 297, 155 | None found |
| Realtime copies wait for a failed link, and are merged so that 32 entries cover seconds | 5.55, 10.05, 0.64 | 487, 291, 150 | One burst of copies when the link returns |

Repetition took up to 160 kbit/s of a single link that lost nothing. The waiting copies matter when one link returns just
as the other slows down: the p99 age of seed 5 in C1 fell from 874 to 439 ms with all changes.

A frame that has sent nothing must also have an eighth of its lifetime to spare. That changes nothing on the traces. With
600 kbit/s of video on a constant 500 kbit/s link, where about 79% of the frames fit, it raises those on time from 56% to
73%; without any deferral it is 12%. The same margin for frames that have started gained nothing, and at 250 ms it cost 0.3 points.

The upload's rate on the traces rose by 1 to 3%. The results of `scenarios/cases/` were identical. `scenarios/peak.toml`
at scale 0.01 sent 0.02% more bytes. Of 2,500 random schedules, 12 failed before and 13 after, 10 of them the same.

## What was rejected

These ran on top of the first two changes, from 4.31, 6.28 and 0.29% and 497, 288 and 158 ms, unless marked with an
asterisk: those ran on top of all four, from about 4.18, 6.18 and 0.29% and 471, 280 and 151 ms.

| Option | Late frames, % | p99 age, ms | Why not |
| --- | --- | --- | --- |
| Resend video that is unacknowledged after 250 ms | 4.31, 6.31, 0.30 | 501, 292, 154 | It is overdue by then anyway |
| No video or bulk on a suspect link | 4.20, 6.10, 0.29 | 485, 281, 149 | Noise |
| Predict arrival from the age of the oldest unacknowledged packet | 4.28, 6.26, 0.35 | 509, 289, 148 | Noise |
| No video on a path that is over 400 ms away | 4.33, 6.45, 0.34 | 486, 295, 152 | Noise |
| Keep sending realtime into a stalled link: four times the window overdraft | 4.63, 6.38, 0.32 | 515, 307, 154 | Duplicates delay what follows the stall |
| Fail a link 1 s later, so that no probe's round trip is needed after a stall | 4.42, 6.49, 0.33 | 471, 284, 156 | Slower failover to a backup |
| Limit the overdue timeout to 300 ms above the minimum RTT | 4.51, 6.31, 0.29 | 472, 282, 149 | Spurious resends in deep queues |
| Let a video backlog queue 50 ms above the controller's target | 4.01, 5.50, 0.24 | 523, 321, 163 | Delays the monitor for the video |
| No bulk at all while video waits* | 4.00, 5.75, 0.24 | 462, 267, 145 | Breaks the 5% share; 7 to 10% less upload |
| Limit bytes in flight for bulk to 100 ms above the minimum RTT* | 4.14, 6.08, 0.32 | 475, 279, 150 | Noise |

With 80 seeds, sending the newest frame first raised C2 from 5.7 to 8.1%, and delaying the resend of overdue video until
300 ms changed nothing.

## Controlling a bursty link by its window

The worst sample ages have one cause: a link that holds 10 to 15 kB slows to a tenth of its rate while the other is
stalled, and the samples wait behind those bytes. Without any upload the figures were still 3.56, 5.64 and 0.11% and 357,
225 and 72 ms, so no treatment of bulk closes the gap.

We suspected the rate estimate, which stays low for a second after a stall. A regression over 1,200 mirrored random
perturbations of 66 constants, and 950 more around the best point, found no free gain: whatever recovers faster raises
the p99 age by about as much as it lowers late frames. Only a different rule for each class moved both.

Figures are from seeds 101 to 228 on C1, C2, and TMobile-UMTS-driving with ATT-LTE-driving-2016. "Excess" is the noise
above 5 ms, up to 15 ms. The first block has the same baseline throughout.

| Change | Late frames, % | p99 age, ms | Goodput, kbit/s |
| --- | --- | --- | --- |
| None | 3.31, 5.52, 3.09 | 448, 277, 329 | 2,008, 1,387, 1,919 |
| Video queues 4 times the excess more, the window is 5 (video) or 8 (bulk) times smaller | 2.78, 4.89, 2.59 | 408, 285, 311 | 1,912, 1,400, 1,797 |
| That, and downward jumps go 70% of the way, not 50% | 2.80, 4.88, 2.66 | 396, 268, 309 | 1,873, 1,392, 1,769 |
| That second row with an immediate ACK for every two packets | 2.84, 4.82, 2.74 | 425, 282, 335 | 2,034, 1,403, 1,947 |
| That second row with video filling the feed's packets | 2.78, 4.72, 2.53 | 414, 288, 314 | 1,910, 1,405, 1,807 |
| **Kept: 8 times for the queue and for every window, and 70%** | 2.78, 4.59, 2.55 | 394, 282, 306 | 1,970, 1,406, 1,832 |

Alone, on 48 other seeds, the longer video queue raised the p99 age by 10 to 15% for 4% fewer late frames, and the
smaller bulk window lowered it by 0 to 13% for 1 to 9% of the goodput. Switching off all rescues gained 2 to 4%, and a
lower floor of the rate nothing. The cost of what was kept falls on a lone upload: 80% of the traces' capacity instead of 85%.

Two mistakes each cost more than a tenth of the late frames. Giving the longer queue to video alone made the feed and
control frames wait for the shorter one, and video behind them. And the throttle for recovering vehicles counted three
streams in three packets as six, so it held a link at 28 kB/s after each fade.

## Waste during and after a fade

Packet logs of single fades showed four things that the averages had hidden:

- A frame that was deferred during a stall stayed deferred. When the link returned, the newest frames went first, and older ones that still fitted expired.
- Rescues took 10 kB/s of a 40 kB/s fade, for bytes that were already in the queue or about to expire.
- After a fade the link had 160 kB/s and an empty queue for up to a second, while the estimate stayed at 50 to 80 and video waited.
- A realtime copy was dropped once its chunk was overdue. When that retransmission was then cancelled, the sample existed only in the stalled queue.

These figures are from a simulation of `compare`'s workload on 250 seeds from 1001. A cell gives the geometric mean of the p99 age and the mean
share of late frames. "Ordered" is C2 with video on one stream, as through the agent. Each row removes one change from the last.

| | C1 | C2 | Ordered | C2's upload, kbit/s |
| --- | --- | --- | --- | --- |
| Before | 415; 3.47% | 250; 3.94% | 240; 4.36% | 785 |
| Rescues also behind a draining queue | 400; 3.31% | 245; 3.68% | 235; 3.90% | 779 |
| No lead of three packets over the simulated queue | 374; 2.95% | 226; 3.43% | 217; 4.25% | 768 |
| Two spare packets in a bursty link's window | 392; 2.85% | 248; 3.23% | 241; 3.80% | 794 |
| **All** | 373; 2.93% | 234; 3.27% | 225; 3.79% | 781 |

On an earlier combination, letting deferred frames return was worth 0.27 points in C1 and 0.20 in C2. Keeping the copies changed no mean, only single runs.

The first version raised the failures in 10,000 random schedules from 19 to 42. With rescues withheld only on links under 0.5% loss it was 21, at no
cost on the traces. With the lead but all rescues it was 25, so the lead now starts at 40 kB/s. The final version failed 7 of 20,000, against 12.

As a check on new data, it ran on 250 other seeds, and on two pairs of traces that took no part in these choices:

| Traces | Before | After |
| --- | --- | --- |
| C1 | 447; 3.53% | 396; 3.13% |
| C1, ordered | 451; 3.60% | 401; 3.52% |
| C2 | 316; 4.82% | 295; 4.43% |
| C2, ordered | 301; 5.70% | 286; 5.16% |
| ATT-LTE-driving-2016 and TMobile-UMTS-driving | 307; 2.27% | 293; 1.94% |
| ATT-LTE-driving and Verizon-LTE-short | 196; 0.58% | 186; 0.49% |

Each of these moved the late frames by under 3% of their value, and the age by under 2% unless stated:

| Option | Note |
| --- | --- |
| Collecting samples and resets for up to 60 ms behind a long queue | 8% lower age in the run that decides C2 |
| No repetition behind a queue | |
| No resend of an overdue sample that is in flight on the other link | |
| No minimum share while the window is full | |
| Video's arrival from the bytes in flight, or from the time since the last ACK | |
| Video on the slower path without a skip | 2% more late frames in order |
| Slower growth of a bursty link's window | |
| Upward jumps of the rate limited to 1.5 times | 3% lower age, up to 5% less upload |
| The smaller window from 3 ms of noise | 7% lower age, 5 to 9% less upload |
| Half the window for bulk on a bursty link | 10% lower age, 41% less upload |

## What remains

`compare` prints the limit for its seeds (`compare/limit.rs`). It is stricter than the first table: packets have the
shortest headers, and the frames are chosen by dynamic programming. Reaching it takes foresight, no second copy of a
sample, and no share for the upload. In the fade that decides C2's median, the only link carries 3 to 33 kB/s for 1.5 s, just after a
burst that lets 8 kB of video into its queue. That run had 850 ms and 4.8% even without an upload. Six of the rejected options together gave
760 ms and 6.6%, against targets of 566 ms and 3.5%.
