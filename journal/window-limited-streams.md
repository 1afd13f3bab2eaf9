# A second path for a stream that its window limits

## Problem

Adding a path must leave a stream 97% of its rate on the best path alone. The test of 108 chosen combinations passed. A
sweep of 2,250 (docs/scheduling.md) found 172 below 97%, the worst at 73%. Nearly all had a fast lossy link, a slow one,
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

The whole sweep now has 14 below 97% and 4 below 93%. Each ratio is of two single runs with random loss, so those near
97% may be noise. One has a self-tuning window (86%; 102% before the margin) and was not traced. The rates of T1, T2 and F4
did not change.

Part of the gain is not the second path's own: a lone link with spare capacity could send retransmissions twice too. That was
not built.
