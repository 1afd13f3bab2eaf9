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

Two runs of 50,000 new seeds on the way gave 0.13%, and the final 100,000 gave 0.19%. Those 186 were put down to physics and bad luck.
That was wrong for three quarters of them.

## A reset that took 19 s

On real processes, a stream reset stayed undelivered after both regular links had lost their downlink, 7 s after an outage of their uplinks.
The first guesses, two recent commits and the missing rescue of resets, were wrong: one connection gave at most 1.9 s in 128 simulated runs.
With idle connections beside it, 32 of 448 runs took 8 to 20 s. An idle connection repeated an acknowledgment that the first outage had taken,
14 s late. The sender caps the reported delay at 25 ms, so it got a 14 s RTT sample, and the dead link stayed healthy for one such timeout.

An acknowledgment that reports over 175 ms of delay now gives no sample, and all control frames are rescued as well. With 72 flows on a 256 kbit/s
satellite link (`regressions/opposite_outages_on_satellite.toml --scale 100`), 200 vehicles had 101 stalls past the bound before this section's
and the next one's changes, and none after. No random schedule had shown it, so one in ten now has such a pair of outages.

## What a slow link allows

The smallest packet with a byte of progress takes 71 bytes on the wire. One for each of 75 connections takes 0.17 s of a 256 kbit/s link, and their
acknowledgments or receipts as much again. A round really took 0.4 to 0.7 s. A bound of 1.09 s holds the wait for a probe, one round and two repetitions.

The table counts failures in a corpus: the schedules that had failed so far, each with three seeds. It is good to about 5. The corpus grew twice,
and each column starts from the code of the row above.

| Change, cumulative | Of 336 | Of 480 to 489 | Of 696 |
| --- | --- | --- | --- |
| Start | 194 | | |
| Rescues no longer borrow the rate of a throttle that has ended: they had run at 100 to 200 kB/s | 143 | | |
| The throttle follows the delivered rate | 145 | | |
| It covers `realtime` data, whose backlog had filled the queue | 130 | | |
| Rescues of 24 + 1 bytes instead of 32 + 32 | 105 | | |
| Probes every 120 ms while no link works; a gateway keeps probing while it hears the vehicle | 103 | | |
| Repetition within 200 ms; every second late rescue is short, since a full queue had dropped nine long ones in a row | 88 | | |
| Paths are announced before the link is validated, which saves a round trip | 78 | | |
| One challenge serves all migrations: 75 connections had sent 368 KB every 0.5 s | 76 | | |
| No rescue of a video frame while another moves; 5 kB/s for each waiting class | 74 | | |
| Stalled bytes in place of a challenge's padding | 64 | | |
| Rescues on a failed link as soon as it is heard again | 61 | | |
| Acknowledgments yield to late rescues | 59 | 134 | |
| No rate sample across a fall of the RTT: 122 kB/s had become 2 MB/s just as the capacity fell | | 121 | |
| At most eight resets in a rescue; reports are not retransmitted; one announcement instead of two | | 123 | |
| A fast backup is probed when the last link turns suspect; a rescue that missed goes first | | 113 | |
| An announcement counts only if its own link acknowledges it | | 112 | |
| Seven padded responses a second | | 105 | |
| Rescues spread over links | | 106 | |
| A new connection gives each stream its first bytes after 20 ms | | 99 | 208 |
| No RTT sample from a stalled queue if the first acknowledgment gave none; the throttle needs 13 streams | | | 188 |
| A rescue rides on an acknowledgment; a connection left at a passing address is challenged at the other | | | 187 |
| The workload's fault, below | | | 147 |
| Late rescues are repeated twice as often while few wait | | | 142 |

Of 60,000 schedules, 112 failed at the start, and 35 new ones after the second column's fourth row. Later runs of 50,000 to 72,000 new seeds gave
0.05 to 0.08%, and the final 100,000 gave 45. The later rows thus removed rare long stalls, but no measurable share of the failures.

Three of these changes caused faults of their own:

| Change | Fault | Fix |
| --- | --- | --- |
| Rescues of 24 bytes | A forward's request of 53 bytes took three satellite round trips, in 20 of 48 real outages | 128 bytes at the start of a stream |
| Paced responses | Dozens of stale ones held up the needed one for 5 s | One that misses two turns is dropped, and a fast link allows more |
| Early announcements | The link's probes went to other connections, and the validator backed off to 1.2 s | It challenges again while the link answers |

The lab's unlimited upload had waited for receipts with nothing left to deliver. Behind a monitor's backlog on 256 kbit/s they took up to 9 s,
and the checker counted the idle connection as stalled. The sender now goes on while under 64 KiB is unacknowledged.

What did not help, and was removed:

- 24 instead of 16 kB/s reserved for late rescues: 123 to 121, and 147 both ways later. With the padded responses it overfilled the link.
- Holding data until a stalled queue has drained: 188 to 189.
- Serving video and bulk connections first after an outage: 84 to 86 of 558.
- Resending at once a packet that later ones have passed in an overloaded gateway's queue: 13 to 10 failed storms of 41, and more failed pauses.
- Whole messages in rescues that are not late yet: 200 to 202 of 774.
- 3 to 5 kB/s for each waiting class. It helped the receipts, but a monitor's median age after a long outage was 18.4 s against 15.4 s.

An unpadded first challenge was not built: RFC 9000 section 8.2 allows it only where the amplification limit requires it.

The price is paid by `realtime` data on a link that is far too slow for the backlog. In eleven such schedules, the monitor's median age was
within 8% of the old one in six, 19% and 28% lower in two, and 22 to 44% higher in three, where it had been 16 to 19 s. Releasing it from the throttle
after a second halved the runs with unread messages (8 to 4 of 474). `slow_satellite` and `peak` at 2% of its size kept their packet counts within 2%.

## One queue in deadline order

By now a rescue could be crowded, late or short, each with its own rate, and acknowledgments yielded by a rule of their own. A failure count
could not guide a redesign, since any change reshuffles it. The lab therefore reports `recovery_bound_ratio`, a run's worst stall divided by its bound.

A rescue of 24 bytes takes about 95 bytes on the wire, and its acknowledgment 80. On 256 kbit/s, a round of 75 connections takes 0.22 s, or 0.41 s if
the peer's streams need acknowledgments too. At 5% loss, six copies are needed for a miss probability below 1e-7, and seven if an
announcement has to arrive first. The wait for a probe and the link's round trips come off the bound:

| RTT | Bound | Rounds of 0.41 s that fit | Misses for each flow |
| --- | --- | --- | --- |
| 650 ms | 2.95 s | 4 to 5 | 3e-7 to 6e-6 |
| 30 ms | 1.09 s | 2 to 3 | 1e-4 to 3e-3 |

Blind copies thus cannot reach 1e-7. Only feedback can: the second round then has 8 flows instead of 75. The short path is the hard one,
because its bound does not grow with the queue that the rescues themselves build.

[The design](../crates/trenza-proto/src/stall/design.md) is one queue for each link with one budget, from which a rescue's length and repetition follow.
The corpus is the schedules that came near the bound, each with several seeds. It changed between the columns, as did path validation.

| Design | Failed of 2,290 | Failed of about 1,340 |
| --- | --- | --- |
| The earlier rescues | 119 | 39 to 45 |
| One queue, a repetition every sixteenth of the bound | 123 | |
| Rescues of up to 1,500 bytes; frequent probes after a rescue arrives | 113 | |
| One budget with the acknowledgments; the throttle starts when a link resumes | 78 | |
| The reader's offset precedes the acknowledgment, so duplicates are no progress; precedence by class | 63 to 66 | 56 |
| Many streams repeat only once the acknowledgment is overdue | | **17** |
| The last design, but acknowledgments do not queue behind rescues | | 25 |
| The last design, but a deadline of 500 ms instead of 400 | | 30 |
| The last design, but at least 48 bytes instead of 24 | | 27 |

The wrong guess was that more copies help. A repetition every 24th of the bound gave 102 failures instead of 56. With a queue, the real round trip was longer than
the interval, so each rescue went two or three times, and the copies delayed other flows' first attempts.

Real processes found what the lab's workload lacks:

| Fault | Change |
| --- | --- |
| A FIN without data waited 3.6 s for its class's turn | It is rescued |
| A forwarded datagram needed many rescues of 24 bytes | It is rescued and repeated whole |
| Bulk rescues of 1,500 bytes used up the budget for those datagrams | They have at most 128 bytes |
| After a handover to satellite, the acknowledgment of duplicate bytes restarted the stall clock, which left one attempt | Such progress is dated one RTT earlier |

In 32 real runs of handovers, the last three rows cut the UDP gaps above 0.8 of the bound from 70 to 36.
Dating progress earlier for streams of small messages too multiplied the packets of an overloaded
gateway: `node_added_beside_a_full_one` failed on 7 of 12 seeds, and on none of 50 once only streams with a backlog did so.

What did not help, and was removed:

- Sending on every link from 70% or 55% of the bound: 87 to 86 of 2,094.
- Counting announcements as stalled streams: 86 to 82.
- A throttle that never doubles: 33 to 34 of 1,680.
- Repeating after 140 ms instead of 200: 38 both ways.

The throttle has a price on the recorded cellular traces, whose links resume often. In 20 simulated runs of C1, 97.0% of the video was on time with it and
97.3% without, and the monitor's p99.9 age was 4.25 s against 4.06 s. Leaving it out for few streams gave 109 failures instead of 78, so it stays.

## What is left

The table includes the changes of the same days to the congestion controller and path validation. The later schedules also have shared cells.

| Seeds | Failed | Stall / bound: p99 | p99.9 | Maximum |
| --- | --- | --- | --- | --- |
| 1,000,000 to 1,029,999, before the deadline queue | 13 | 0.669 | 0.884 | 3.38 |
| The same, which guided the design, after it | 4 | 0.651 | 0.833 | 1.76 |
| 3,000,000 to 3,099,999, which guided nothing | 24 | 0.646 | 0.837 | 3.78 |

The failures fell from 45 to 24 of 100,000, but the margin grew by only a twentieth of the bound. `explore --count 1 --first-seed SEED` replays one.

| Cause | Seeds |
| --- | --- |
| A queue that no reaction avoids | 3008638, 3013286, 3030146, 3051784, 3073093 |
| Another queue of about a second or more, often in the acknowledgments' direction | 3008736, 3017204, 3017664, 3019578, 3020011, 3044216, 3046453, 3070751, 3076079, 3081442, 3099200 |
| 75 flows resume together | 3005294, 3010793, 3070256, 3077489, 3087316, 3091022 |
| A slow first connection | 3030659 |
| A witness's timeout is backdated by an RTT sample that includes a link stall. Fixed after this run | 3043841 |

On 16 seeds each, `regressions/challenges_released_by_a_stall.toml` fails twice and `cell_rate_fall.toml` once. The other 44 without a packet limit pass on all.

**A queue that no sender can avoid.** A sender that fills a link of rate R has R × RTT in flight, and learns of a change one round trip late. If the
rate falls to r, those bytes take R × RTT / r to drain. In seed 596285, the rate falls from 8 to 1 Mbit/s with an RTT of 280 ms and then 82 ms: 225 KB are
queued, or 1.8 s, against a bound of 1.28 s. A message written in that moment waits behind them. To be safe against a fall to 256 kbit/s, a sender
could never have more than 35 KB in flight, which is 1 Mbit/s at 280 ms. A stall that ends with a deep queue is similar, but there the
probes of a 12 s stall add 9 KB of their own.

**A second fault during the recovery.** The checker does not restart its clock at a rebinding. A new path needs a round trip and a half before the gateway may
use it, and a rebinding in that time starts it again.

**Repeated loss.** At 5% loss, four attempts for each of 75 flows all fail in one of 2,000 rounds, and a bound of 1.1 s on 256 kbit/s has room for no more.

**75 handshakes on 256 kbit/s.** In seed 390845, the 21 s that remain carry 672 KB. The messages take 320 KB, the handshakes 150 KB, the connection IDs
82 KB and acknowledgments 72 KB, before any packet header, loss or video. Issuing fewer connection IDs at first would help.
