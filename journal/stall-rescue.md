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
| An idle connection's announcement was acknowledged, but the challenge of its new address was lost in an outage. Nothing restarted the validation | 36 s | The gateway challenges again once the vehicle's other connections are at that address. |
| The lab's backend read the first stream's header before it accepted another, and that stream was `bulk` with only a metered link left | 12 s | A fault of the workload, fixed there |
| A rebinding and a tenfold RTT together: challenges went out every 20 ms, so the 12 remembered ones were gone before any response | 9 s | The spacing grows to 200 ms |
| The rate falls with a full queue | 8 s | None |

Before that run, seed 33 showed a rescue that sent bytes which the reader already had: the sender's acknowledged offset lagged
by 11 KB after a rebinding, and 256 bytes a time could not catch up. The receiver now answers old data with its contiguous
offset (STREAM_RECEIVED): 50 to 43 failures of 10,000, which is within noise, but it removes that kind.

Seed 87556 was fixed later, in the congestion controller. The RTT rises from 100 to 474 ms at 5% loss, and the congestion controller takes the rise for a
competitor's queue, so it keeps the old minimum. When the competition ends 25 s later, the baseline is reset to that minimum,
and the rate stays at its floor of 12 kB/s on a 32 kB/s link for the remaining 16 s of the run.

A monitor took 4.8 s to move after a node crash when a satellite packet, sent before the crash, arrived after the other links
had failed and counted as a sign of life. Silence is now timed from when the last packet was sent: 2.6 s in that run.

## The next 320 failures

Figures are failed schedules. Any change reshuffles the random losses, so that about half of the failing seeds pass and as many
others fail; the count of one run is good to about 15%. Seeds 0 to 29,999 guided the first five rows, so the rest use new ones.

| Change, cumulative | Of 30,000 | Of 48,000 |
| --- | --- | --- |
| Start | 95 | about 154 (320 of 100,000) |
| Longest stall first; rescues for credit and announcements; all other data paused while late rescues follow one another | 84 | |
| A throttle in place of the pause, and the first unsent bytes in small rescues too | 59 | |
| The congestion controller's fix for a step in RTT | 52 | |
| The reader's offset in answer to any duplicate rescue; a late rescue on two links; the observed address after each handshake | about 50 | |
| A witness repeats its Initial packet only once | | 103 |
| Late acknowledgments are no progress; a receiver repeats the acknowledgments that an outage took; a rescue repeats its last three steps | | 66 |
| Backoff for the challenges of one address; credit for two challenges from one probe | | 63 |

The wrong guess was that rescues needed more priority. A trace of 75 flows on 256 kbit/s showed the opposite: 22 KB went into a
queue of 6.4 KB in the first 200 ms, since a new link's estimate is four times its rate, and rescues, acknowledgments and data each
had their own limit. Pausing the data only postponed that burst. One budget for all packets, raised while the RTT stays flat, removed it.

The first throttle grew by a third for each round trip and was dropped at 90 kB/s. The independent check then found 200 streams on a
3 Mbit/s link up to 0.26 s late: the next late rescues started it again from 28 kB/s. Keeping its rate, and doubling it on an empty
queue, took that case from 83 stalls in 200 vehicles to none. Keeping the rate alone left 19. The doubling may cost slow links a
little: of the same 30,000 schedules, 33 failed before both changes and 48 after.
Doubling only a rate that was used gave 91 against 104 of 50,000, which is within the noise, and was not kept.

The second largest gain came from the sender's idea of progress. The acknowledgment of a packet that had arrived before the outage
restarted the stall clock, just when the sender had learned where the reader really waits.

Attaching flow control credit to every acknowledgment that answers a probe sent some of it over the 650 ms path, and cost a
window-limited upload 4% of its rate. Only the reader's offset rides there now.

Sorting by the length of the stall found these, each in one or two of 50,000 schedules:

| Fault | Effect | Change |
| --- | --- | --- |
| Only a new handshake came from a rebound link's new address, so no challenge told the client | An idle receiver stalled for 25 s | The server reports the address after each handshake |
| Observed addresses were ordered for each connection, so a faster link's report made a slower one's look obsolete | 15 connections had no second path | They are ordered for each path, as the draft says |
| A new connection revived the link to a node that had restarted with its secret, before an old one had probed it | The old one stayed open until its keep-alive | INSTANCE differs between starts |
| The packet with INSTANCE was lost, stream data was not, and the vehicle crashed | The gateway never failed the connection | Each data packet carries it until it is acknowledged |
| 35 handshakes that the client had given up in an outage each resent 1,188 bytes a second | The downlink was full, and new handshakes timed out for the rest of the run | The server falls silent after 4 s; a dial window starts at four |
| Witness handshakes put 35 KB into a stalled queue | 1.1 s of delay on 256 kbit/s | See the table above |

The two amplification failures and the unexpected close were the checker's. It had guessed a packet's addressee from who held the
address when the connection ID first appeared, and now decodes the ID. It had also not counted a handshake as hit by a crash when its
last packet was still on the way.

With half of the packets that issue or retire connection IDs dropped, the day of churn passed at the first attempt.

## What is left

Two runs of 50,000 new seeds on the way gave 0.13%, and the final 100,000 gave 0.19%. `docs/promises.md` has the current count. The remaining schedules are of three kinds:

1. A link's capacity falls by a factor of 4 to 20 with a window in flight, or its queue is full when a stall ends. The old data takes
   longer to drain than the bound allows, and no sender can take those packets back.
2. 75 flows resume together on one link, and two or three packets of one flow or of the path's validation are lost. On 256 kbit/s
   each further round for all flows takes 0.4 s, and a new path takes three round trips before the first byte can come down.
3. An upload on regular links of 300 to 650 ms stalls while another link of 30 to 130 ms sets the bound.

Opening the other connections' paths on an acknowledgment, without waiting for PATH_RESPONSE, would save the second kind a round
trip. RFC 9000 section 8.2.3 forbids it, so it was not built.
