# Keeping every stream moving

## Problem

The first random fault schedules broke promise 3 in 56 of 1,000 runs. The cases had little in common but their
symptom: a bulk stream behind video on a 256 kbit/s link, 75 flows after an outage, a lossy 650 ms path beside a fast
one, an MTU that dropped, a timeout inflated by a link stall.

All figures are failed schedules of `trenza-lab explore`, recovery bound only. The congestion controller, the workload
and the checker changed in the same hours, so neighbouring figures are comparable and distant ones are not.

## First approach: one fix for each cause

| Change | Failed of 1,500 |
| --- | --- |
| Start (scaled from 1,000) | about 84 |
| Small packets for a starved class, a quantum for each stream, no RTT samples across an outage or a pause, copies of a blocking chunk on a backup | 52 |
| Acknowledgments repeated on other paths, and accepted after a path has left its link | 36 |
| Stall copies cut to a small packet, turns sized for all of a recovering vehicle's connections, dials kept on one gateway | 28 |
| Smaller turns still, and a slower path that skips only what higher classes leave | 32 |

Each change fixed its cases and exposed others, and the link's queue had tripled in size. Commits 3120dae and 506130e
hold this design.

## Second approach: one mechanism, whatever the cause

A stream whose acknowledged offset stands still for 250 ms (plus one RTT if its next bytes are in flight) gets those bytes
sent in a small packet on the fastest link, past priority and the window, at most at half of the link's rate. It replaced
the small turns, the quantum and the stall copies, with less code: **32 to 12 of 1,500.**

| Further change | Effect |
| --- | --- |
| No retransmission of a whole window while the only link drains its queue in order | 29 to 36 of 3,000, 7 of them a checker fault both times; kept for cellular stalls, but no gain is shown |
| A class's streams together may buffer only twice the send window | 36 to 34 of 3,000 |
| A rescue also carries the first unsent bytes, in case only acknowledgments are held up | 34 to 31 |
| No RTT term when the next bytes are not in flight (with the checker's fault fixed) | 21 real failures to 14 |
| A rescue's own progress does not restart the stall clock | 18 to 17 |
| Fewer witness handshakes during an outage: their Initial packets had filled a stalled modem queue with 35 KB | 19 to 15 of 4,000 |

## Faults that the schedules exposed on the way

- A rebound path stayed at its dead address if a copy had been raced earlier, since an idle link never turned suspect.
- A link whose RTT jumped from 30 to 590 ms stayed failed: a faster link delivered each acknowledgment first.
- A path stayed unopened for 10 s when a witness handshake validated its link before its own challenge did.
- Three interfaces that restarted together in an outage used up all connection IDs.
- A lost Initial packet sent some of a vehicle's connections to a second gateway, where they competed for the same modem.
- A vehicle that restarted and reached another gateway was never reported to the first. It now greets each gateway once.

## What did not help

Both were tried for the upload's gap in case F2, which is about 82 ms or about 136 ms depending on the seed.

- Copying the retransmission that a reader waits for to the second link: 7 of 16 seeds above 125 ms before and after.
- Moving a failing path's retransmissions together with its first overdue packet: 7 of 16 before and after.

A trace showed the cause: the surviving link loses one of the first packets that it carries, which costs another 55 ms.
Only sending those twice would remove it. What did help was to charge a path, not only its link, for an overdue packet:
with 75 connections another connection's acknowledgment made the dead link look healthy (9 of 12 seeds to 7 of 16).

## What 100,000 schedules found

Seeds 200,000 to 299,999 first gave 379 failures. Sorted by how far they passed the bound, the worst had four causes:

| Cause | Worst stall past the bound | Change |
| --- | --- | --- |
| An idle connection's announcement was acknowledged, but the challenge of its new address was lost in an outage. Nothing restarted the validation | 36 s | The gateway challenges again once the vehicle's other connections are at that address. The schedule, on an overloaded 256 kbit/s link, still stalls 20 s past the bound; why the path does not move earlier is not known |
| The lab's backend read the first stream's header before it accepted another, and that stream was `bulk` with only a metered link left | 12 s | A fault of the workload, fixed there |
| A rebinding and a tenfold RTT together: challenges went out every 20 ms, so the 12 remembered ones were gone before any response | 9 s | The spacing grows to 200 ms |
| The rate falls with a full queue | 8 s | None |

Before that run, seed 33 showed a rescue that sent bytes which the reader already had: the sender's acknowledged offset lagged
by 11 KB after a rebinding, and 256 bytes a time could not catch up. The receiver now answers old data with its contiguous
offset (STREAM_RECEIVED): 50 to 43 failures of 10,000, which is within noise, but it removes that kind.

Seed 87556 is not fixed. The RTT rises from 100 to 474 ms at 5% loss, and the congestion controller takes the rise for a
competitor's queue, so it keeps the old minimum. When the competition ends 25 s later, the baseline is reset to that minimum,
and the rate stays at its floor of 12 kB/s on a 32 kB/s link for the remaining 16 s of the run.

A monitor took 4.8 s to move after a node crash when a satellite packet, sent before the crash, arrived after the other links
had failed and counted as a sign of life. Silence is now timed from when the last packet was sent: 2.6 s in that run.

## What is left

`docs/promises.md` has the current count. The remaining schedules are of three kinds:

1. A link's capacity falls by a factor of 8 to 20 with its queue full, so that the old data takes longer to drain than the
   bound allows. No sender can take those packets back.
2. 75 flows resume together on 256 to 384 kbit/s with an RTT under 100 ms. Announcing the paths and one small packet for
   each flow take most of the 1.2 s, and one loss takes the rest.
3. An upload on regular links of 300 to 650 ms stalls while an idle backup link of 30 to 90 ms sets the bound.
