# A second path for a stream that its window limits

## Problem

Adding a path must leave a stream 97% of its rate on the best path alone. The test of 108 chosen combinations passed. A
sweep of 2,250 found 172 below 97%, the worst at 73%. Nearly all had a fast lossy link, a slow one,
and a fixed window. Such a stream's rate is its window divided by the time that a byte occupies it, so any byte on a
slower path costs rate, and two rules put bytes there:

- Twelve times the loss rate in the predicted arrival ranked a lossless 1 Mbit/s link at 300 ms before 6 Mbit/s at 150 ms.
- A stream that waits for its window often loses its last packet. The link was then charged two round trips, and the
  retransmission took the slow path.

## Options

Each row is on top of the previous one unless it says otherwise, on 330 window-limited combinations from the sweep.

| Change | Under 97% | Under 93% | Mean ratio |
| --- | --- | --- | --- |
| None | 51 | 24 | 1.03 |
| Loss weight 2, no round trips for a suspect link, skip factor 1.5, and a link with twice the rate is not held back | 23 | 8 | 1.10 |
| A retransmission is sent twice if a link has spare capacity | 8 | 4 | 1.11 |
| Instead of the next rows: also copy new bytes to an idle faster link | 10 | 4 | 1.11 |
| A lossier path also skips 10 RTTs times its excess loss | 11 | 4 | 1.09 |
| 4 RTTs instead | 9 | 1 | 1.11 |
| **And 20 ms more in every skip** | 4 | 1 | 1.10 |

Alone, on 20 of the worst combinations (mean 87%), the loss weight gave 105%, the exemption by rate 94%, and the second
retransmission 93%. Dropping the two round trips added 2 points to those three. A skip factor of 4 gave back all gains.

The 20 ms came from a regression that six simulated seeds had missed. With the smaller skip, a packet lost just before F2's
failure held up the reader earlier, and its retransmission went to the dead link. Gaps of 120 ms or more occurred in 15 of 60
simulations instead of 1, and the real median reached 128 ms. With the margin it is 2 of 60.

The whole sweep then had 14 below 97%, the worst at 86%. The rates of T1, T2 and F4 did not change.

Part of the gain is not the second path's own: a lone link with spare capacity could send retransmissions twice too. That was
not built.

## The last 14 pairs

We guessed that most were noise. With four more seeds, nine of the twelve with a fixed window stayed below 97%. A log of each link's rate and loss
estimate showed two causes.

**Spurious loss.** A link with 5% loss reported bursts of 15 to 26%, and the loss ceiling cut its rate by a third. An ACK frame
reports each range four times. When frames changed to a faster link, or back from a slower one, a later frame overtook all four reports,
and up to a window of delivered packets was declared lost. One lost probe is enough for that change, since it makes the
receiver's link suspect. This was the pair with a self-tuning window.

**A lossy faster path.** The skip counted only the slower path's excess loss. A lossless 6 Mbit/s link therefore left a
fast, lossy 1 Mbit/s link 110 ms of bytes, which occupied the window while they waited, and again while they were repaired.

Each row is one change on 209 difficult pairs, with the mean of three seeds. From the third row on they include the second.

| Change | Under 97% | Under 99% | Lowest | Mean |
| --- | --- | --- | --- | --- |
| None | 7 | 22 | 88% | 1.060 |
| A suspect link's ACK takes both links | 7 | 12 | 88% | 1.064 |
| The faster path's excess loss shortens the skip, weight 4 | 4 | 11 | 93% | 1.066 |
| Weight 10 | 1 | 8 | 94% | 1.071 |
| Loss weight 6 in the ranking | 2 | 9 | 94% | 1.059 |
| Skip factor 1 | 4 | 12 | 91% | 1.078 |
| No margin of 20 ms | 6 | 13 | 91% | 1.075 |
| No second retransmission on the same link | 7 | 19 | 88% | 1.057 |
| None while other bytes are pending | 7 | 16 | 86% | 1.058 |
| Credit stays on a suspect link | 7 | 10 | 89% | 1.066 |
| **Kept: weight 6 for the ranking and for either path's excess loss, skip factor 1** | 0 | 4 | 98.5% | 1.075 |

That subset hid a trap. On the whole sweep the last row had a pair at 54%: one spurious burst left the loss estimate so high that the link
got no data, and so kept the estimate. The sender now takes no loss verdict from a frame on another link unless the frame reaches back to its
oldest packet. With that, the lowest single run is 95% and the mean rises from 1.31 to 1.33. Sending the ACK on both links is still needed: without
it the lowest is 93%.

What is left under 97% in one run is noise. The same link alone gives 2,196 to 2,333 kbit/s over five seeds at 64 KiB, so the sweep repeats such
pairs with 16 seeds.
