# A flight limit for video and uploads that share a link with a feed

## Problem

With the [feed queue](measured-input-queue.md), a gateway at 1.5 times its capacity delivered as little as 28% of its best goodput.

A link has one congestion controller, which assumes one FIFO queue. A feed's packet overtakes the general queue. Its acknowledgment
then takes all earlier packets out of the window (`departed_bytes`), and their RTT samples are ignored as outdated (`has_observed`).
So little limits video, and the general queue overflows. The worker stays busy, with up to twice the bytes on the wire for each byte of payload.
The mechanism is read from the code. The runs show that the loss goes away without the feed queue, or with a limit on the true flight.

## Decision

While a gateway reports a delay `d`, a link with a feed sends video and uploads only if its bytes in flight, overtaken packets
included, are below `window * K / (K + d)` or 12,000. `K` is 50 ms.

## On real sockets

48 vehicles, and one worker that shares a core with three busy loops. The worker used its whole quarter of the core in every run.
Each row is one run. The host's other load moved the capacity between 25,000 and 42,000 packets a second, so the wire ratio and the drops
compare better than goodput. c840116 is a release build. The others are `dev` builds, which read about as many packets a second.

| Video + upload, kbit/s | Build | Goodput, kbit/s | Wire bytes per payload byte | Socket drops | Feed p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| 3,000 + 3,000 | No limit | 6,234 | 1.15 | Not recorded | 66 |
| | `K` = 50 ms | 6,360 | 1.12 | 0 | 58 |
| 4,500 + 4,500 | c840116 | 6,702 | 1.13 | 0 | 131 |
| | No limit | 5,715 | 1.14 | 0 | 79 |
| | No limit | 4,808 | 1.29 | 3,352 | 55 |
| | `K` = 50 ms | 6,907 | 1.11 | 0 | 58 |
| | `K` = 50 ms, on an idle host | 8,576 | 1.10 | 0 | 52 |
| 7,500 + 1,500 | c840116 | 6,394 | 1.18 | 0 | 174 |
| | No limit | 4,426 | 1.58 | 5,890 | 131 |
| | No limit, no feed queue | 7,649 | 1.15 | 0 | 157 |
| | No limit, the whole reported delay added to timeouts | 2,665 | 2.02 | 23,545 | 70 |
| | `K` = 25 ms | 6,933 | 1.16 | 0 | 63 |
| | `K` = 25 ms, with those timeouts | 6,179 | 1.19 | 0 | 58 |
| | `K` = 50 ms | 5,627 | 1.19 | 0 | 59 |
| | `K` = 60 ms, with those timeouts | 4,806 | 1.22 | 0 | 61 |

## Simulated

16 vehicles, sockets of 120 ms, seed 7001. Goodput of a vehicle in kbit/s. 7,000 packets a second carry about 3,700, and 11,000 about 6,500.

| Packets a second | Video + upload | c840116 | No limit | `K` = 25 ms | 40 | 50 | 60 | 100 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11,000 | 4,500 + 4,500 | 6,698 | 6,304 | | 6,337 | | 6,502 | 6,501 |
| 11,000 | 7,500 + 1,500 | 6,192 | 6,243 | 5,479 | | | 6,142 | |
| 11,000 | 12,000 + 1,500 | | 5,384 | | 5,379 | | 5,723 | 4,758 |
| 7,000 | 2,775 + 2,775 | 3,844 | 3,691 | | | 3,721 | | |
| 7,000 | 4,500 + 1,000 | 3,500 | 3,357 | | | 3,562 | | |
| 7,000 | 7,500 + 1,500 | 2,987 | 2,893 | | 3,198 | 3,250 | 3,232 | 2,656 |
| 5,000 | 4,500 + 4,500 | | 1,166 | | 1,708 | | 1,650 | 1,555 |

At 25 ms, the worker is idle for a tenth of the time. At 100 ms, the wire ratio reaches 1.5 again.

## Wrong guesses

- **The restart of the window on a shorter route.** Without it, the second simulated row has 6,300 instead of 6,243.
- **Round robin's quanta, and the allowance for late timers.** The run without a feed queue had both, and lost nothing.
- **Packets are overdue too early.** Longer timeouts alone did not stop the overflow.

## Left

- Goodput still falls when video alone exceeds the capacity. Probably frames expire after a part of them was sent; that was not counted.
- The sender applies the limit, so agents of c840116 do not have it. Against the new gateway, their first run had 2,680 kbit/s, a wire ratio of
  2.06 and 16,328 drops at 4,500 + 4,500. Their second had 8,160, 1.16 and 5,493 at 7,500 + 1,500, with 60% more capacity.
  A transport parameter could keep their feeds in the general queue.
