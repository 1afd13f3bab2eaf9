# Congestion control

## Problem

A link must run near 100% at 5% random loss, while a monitor feed in the same modem queue waits only a few
milliseconds. CUBIC gets 7% of such a link, and fills a lossless one's 2 s queue. Three things make it harder than usual:

- The peer acknowledges every tenth packet, or after 25 ms. A window that covers that delay also allows 25 ms of queue.
- Jitter of up to 30 ms is ten times the queue that we want to detect.
- Most links are application-limited, and the scheduler still needs their capacity.

Figures are medians of five seeds from `examples/compare_congestion.rs`, unless marked "full stack"
(`trenza-lab run --simulate`). `j30` means 30 ms of jitter. The current tables are in `results-of-earlier-releases.md`.

Later decisions replace parts of this entry: see `crowded-cell.md` and `weak-link-control.md`.

## Designs

| Design | 10 Mbit/s, 60 ms, 3% loss: rate; queue p50, p99.9 | Traces: mean rate | Beside CUBIC, worst share |
| --- | --- | --- | --- |
| CUBIC | 10%; 0.5, 2 ms | 68% | 31% |
| `MaxFilter`, first version | 100%; 198, 446 ms | 78% | 1% |
| `MaxFilter`, draining until the flight is one BDP | 100%; 35, 88 ms | 76% | 1% |
| `Model` | 99.8%; 3.3, 5.0 ms | 85% | 35% |

`MaxFilter` is a small controller in the style of BBR, not BBRv3: it has no loss response and no ProbeRTT, whose pause
alone would break the 60 ms gap limit. A maximum of noisy samples is too high, and more so after scaling it up for loss.
The surplus piles up until the window stops it. It starts faster (80% against 66% of the first second at 50 Mbit/s), so it
stays as a switch.

`Model` uses neither a window nor a rate as its control. It keeps a simulated queue and sends when that is short. An RTT
sample tells the queue one round trip ago; the bytes sent since then give the queue now (a Smith predictor). Thinned ACKs,
lost ACKs and lost packets do not enter this at all. The first run gave 99.8% with 5.6 ms at p99.9 on every link without
jitter. All further work went into the cases below.

## What each mechanism gains and costs

Each row switches off one mechanism. The rows were measured before the changes for bursty links.

| Mechanism | Case | Without | With | Cost |
| --- | --- | --- | --- | --- |
| Mean baseline in place of the minimum RTT | j30 | 34% | 99.4% | At j10 the median queue is 4.4 ms, not 1.7 |
| | RTT rises from 30 to 45 ms | 78% | 98% | |
| Periodic drain | RTT falls from 130 to 30 ms | 27 ms of standing queue | 3.8 ms | 0.1 to 0.5% of the rate |
| Receive times in ACKs | j30, queue p50 and p99.9 | 8.5, 17 ms | 6.0, 11 ms | 8 bytes for each ACK |
| | Uploads both ways, full stack | 8.0 Mbit/s, p95 age 84 ms | 9.2 Mbit/s, 29 ms | |
| Growing target (probe) | Rate rises from 2 to 10 Mbit/s | 38% | 89% | 18 ms of overshoot |
| Jumps of the capacity estimate | First 10 s at 650 ms | 12% | 70% | 107 ms of overshoot |
| | Verizon trace, p95 delay | 668 ms | 133 ms | |
| Loss ceiling | Policer | 99.9% dropped | 2.5% | 5% of the rate at a 3 ms buffer |
| CUBIC during competition | 200 ms queue | 24% | 58% | False alarms on traces, see below |
| Deeper drains when elevated | Two `Model` flows, median queue | 12.7 ms | 8.6 ms | 3% for 10 s after a longer route. Barely worth it |
| Confirming a spike | 10% of packets raced by a copy, full stack | 7.5 Mbit/s | 8.5 Mbit/s | A fall from 10 to 2 Mbit/s peaks at 266 ms, not 189 |

## Constants

About 60 constants interact, so an evolution strategy tuned them: 58 generations of 12 mirrored pairs, fresh seeds for
each pair, on a score over all cases. The score fell from 183 to 141, most of it in ten generations. At j30 the p99.9 queue
went from 28 to 15 ms and the rate from 96 to 99%. The main lessons were to jump only at six times the noise, to average
over five intervals otherwise, and to drain every 1.5 s, not 0.5 s. The values were then rounded. The search wanted a
target of 1.85 ms; 2.5 ms was kept because real timers are later than the simulated ones.

The search saw the same five traces that the tables report, and the later changes for bursty links were chosen on them
too. Those figures are therefore not from held-out data.

As a check on new data, the final controller ran once on 800 random constant links (256 kbit/s to 50 Mbit/s, 30 to 650 ms,
0 to 5% loss, 0 to 30 ms of jitter). 790 reached 97%, and the worst 95.7%. Of the 501 links of 2 Mbit/s or more, 478 kept
the p99.9 queue within one packet plus 15 ms. On slower links a second packet is often in the queue.

## What failed

- **Telling a competitor from a new route by three level measurements.** A step of 15 ms passed for competition, and CUBIC
  then filled the queue (p95 344 ms). Now every confirmed rise moves the baseline, and only repeated rises are competition.
- **Competing by holding the rate.** We hoped that following the baseline would be enough. CUBIC's queue rises nearly all
  the time, the baseline lags, and the share was 3 to 5%.
- **False competition on traces.** A radio link that stalls also raises the RTT again and again. With a larger target,
  late frames rose from 7.7 to 11.3% (full stack). A sample near the minimum RTT now clears all evidence, and a link with
  more than 7 ms of noise gives none.
- **A collapsed estimate never recovered.** Below the feed's own rate the simulated queue never emptied, so the baseline was
  never measured. A drain now times out, and the estimate has a floor.
- **Subtracting the transmission time at the estimated rate.** With the estimate ten times too low, that invented 100 ms of
  queue. The correction is now bounded by the minimum RTT.
- **Using the RTT for the queue.** With uploads in both directions each side took the other's queue for its own, and a
  draining return queue for capacity: the estimate reached 17 Mbit/s on a 10 Mbit/s link. Receive times removed the cause.
  With a peer that sends none, this weakness remains.
- **Counting every sent byte as capacity.** At 256 kbit/s the queue holds four packets. A realtime backlog, which ignored
  the queue, overflowed it; the dropped bytes doubled the estimate; retransmissions were dropped for seconds, which broke
  the recovery promise in random fault schedules. Behind a long queue only acknowledged bytes count now, and realtime data
  may pass the queue at half the rate only.
- **Learning the random loss rate from all intervals.** A policer's own drops became "random", and 8.6% were dropped for
  good. It is now learned only below the suspected limit.
- **A ceiling that grew with each 48 packets.** At 300 kbit/s it took over 10 s to lift. It now grows with time too, and is
  dropped when cuts did not cure the loss and the loss then stops.
- **Blaming the controller for T2.** One stream on two links got 53 to 91%, and we suspected timing noise, then the receive
  window. The second link had no RTT samples: below 2 Mbit/s its ACKs counted as sparse and took the faster link.
  With that fixed, T2 is 92% (full stack).

## Bursty links

The recorded links transmit in bursts and stall for up to seconds. The settings that suit jitter used 76% of them.

| Change, by itself | Mean rate on the traces |
| --- | --- |
| None | 75.7% |
| Target follows the noise up to 40 ms, not 8 | 78.1% |
| Downward jumps go 30% of the way, not 70% (50% was kept) | 81.0% |
| Upward jumps of 8 times, not 2 (4 was kept) | 80.1% |
| First probe of twice the target, not half | 79.7% |
| Decisions after two samples, not five | 81.4% |
| A larger window, or shorter or shallower drains | 75 to 77% |

With the probe and sample changes, the p99.9 queue at j30 rose from 11 to 19 ms, so those two apply only above 7 ms of
noise. Together the changes give 85%. On the two ATT uplinks with a feed, 600 kbit/s of video and an upload (full stack),
late frames fell from 9.0 to 5.7% and goodput rose by 21%. The median age of the feed rose from 42 to 52 ms.

## A link that becomes slower and longer

Five of 100,000 random schedules left messages unread. In each, the RTT of a 256 kbit/s link rose by hundreds of
milliseconds, and the rate then stayed at its floor. Three faults combined:

- Packets that had all met one queue raised the baseline four times within a second, which passed for a competitor.
  CUBIC then got a third of a link with 5% loss.
- CUBIC's turn ended by resetting the baseline to the old minimum. Finding the route's delay again counted as evidence,
  so the turns never ended.
- On a slow link, packets of mixed sizes make 7 ms of noise, and an erratic link never raised its baseline.

The `fall` cases reproduce this. Their rate from 10 to 40 s after the change was 64 to 97% (worst seed 7%), and is 91 to
98% (worst of 40 seeds 83%). Each row removes one mechanism from the final controller, and gives the case that it moves most.

| Mechanism | Without | With |
| --- | --- | --- |
| A change of less than one packet from the last level is no evidence of a competitor | Median 80%, worst 59% | 95%, 92% |
| A rise over 30 ms is confirmed only by a packet sent after it was seen | Worst 36% | 84% |
| A raised baseline restores at most 1.3 times the rate, and probes for the rest | Worst 59%, and up to 770 ms of queue | 89% |
| An erratic link adopts a delay that no sample undercuts for 1.5 to 3 s | Goodput of seed 60931's schedule 34 kbit/s | 50 kbit/s |
| The window at most doubles from what is in use | 86 kB sent into a 32 kB/s link, measured before the limit of 1.3 | No effect beside that limit; it bounds the other jumps of the estimate |

The first row was measured before the third existed. Of 15,000 schedules, 51 failed before and 44 after. The cost is the
share beside CUBIC: 51% instead of 58% with a 200 ms queue, and 43% instead of 47% with 1 s. In one of 40 seeds the share
with a 30 ms queue is 24.8%, as before.

Rejected:

- **Confirming every rise from a later packet.** The worst share beside CUBIC fell to 20%: its queue rises all the time.
- **Two rises after each of CUBIC's turns.** The same, 18%.
- **A lower score for competition.** At 2.5 instead of 4.5, routes passed for competitors again (median 73%).
- **Letting the minimum expire during a weak suspicion.** 1.5 points on the `fall` cases, for 15 in the worst share beside CUBIC.

The smaller window exposed an old weakness. A gateway at its memory limit refuses bulk packets, their connections back
off, and the packets stay in flight for seconds. They filled the window, and the feed stalled for 1.1 s on an empty link.
For realtime data, only the bytes sent after the newest acknowledged packet count now.

The initial window was left alone. It is 0.5 s of queue at 256 kbit/s, and a smaller one would slow every first
failover to satellite.

## After heavy random loss

A link that had 40% loss for some seconds sometimes stayed at 256 kbit/s afterwards, and grew by a third a second. We first blamed
application-limited samples; it was the loss ceiling. A ceiling ends with the loss only if delivery fell by a quarter between two
successive cuts. Milder loss never does that, a ceiling at its floor cannot, and twelve packets without loss erased the evidence.

Each row adds to the one before. A cell gives the share of 10 Mbit/s from 2 to 4 s after the loss: median, and the 11th worst of 200 seeds.

| Change | 15% loss | 25% loss |
| --- | --- | --- |
| None | 17%, 13% | 100%, 7% |
| Compare with the highest delivery at any cut, and with the floor | 71%, 22% | 100%, 9% |
| Keep 70% of that peak when the ceiling ends | 99%, 28% | 100%, 99% |
| **90%** | 100%, 35% | 100%, 99% |

A policer with a 200 kB bucket now drops 6.6% instead of 5.8%, since its first burst sets the peak. Letting the peak decay in
place of clearing it with a void ceiling made that 7.7%.

## The first turn beside CUBIC

With a 1 s queue, detection takes 20 s, the rate is a tenth of the link by then, and CUBIC converges over minutes. The fourth worst of 60 seeds got
about 24%. Starting with 1.5 or 2 times the window changed nothing. Starting at half the earlier rate, up to five times the present one, gives 28%, and
a median of 37% instead of 33%. The worst seed stays at 22%.

## A fall of the rate on a long path

Schedule 344922 drops a full 5 Mbit/s link at 650 ms to 256 kbit/s. The sender stops within one old round trip, but about 300 kB
are in the queue by then, and the retransmissions for earlier losses are spread among them. The upload stalls for up to 6 s. Only a
window of about 40 kB, a tenth of that link, would keep the recovery bound, so it was left.
