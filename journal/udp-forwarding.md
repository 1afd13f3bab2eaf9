# Forwarding UDP

## Problem

Cameras send RTP or MPEG-TS over UDP, with datagrams up to 64 KB. One lost datagram damages every frame up to the next
key frame, and MPEG-TS receivers do not reorder. The links lose 3%, and differ in delay by up to 600 ms.

## Options

Only the last was built; the others fail on arithmetic.

| Option | Result |
| --- | --- |
| QUIC DATAGRAM frames with fragmentation | No retransmission: a 7,520-byte datagram is six packets, so 17% are lost at 3% loss |
| A stream for each datagram, with a deadline | Reliable, but every retransmission and every change of path reorders. A reordering buffer would rebuild a stream |
| **A stream for each source, reset when a datagram is overdue** | In order and of any size. A loss delays later datagrams by one recovery, which an in-order decoder waits for anyway |

After a reset, the flow continues on a new stream with the same flow ID, and the gateway keeps its source port.

With this, 200 frames of H.264 over RTP and over MPEG-TS decode to the source's hashes through a link failure at 3% loss.

## Pacing the backlog

In-order delivery releases a whole stall's worth of datagrams at once, and UDP has no flow control. Each datagram
therefore carries its distance from the previous one, and the far end keeps a quarter of it.

Measured on loopback with 1,500 datagrams of 1,316 bytes at 4 Mbit/s, the gateway paused for 1.3 s, and a receiver with the
default socket buffer that sleeps 0.2 ms for each datagram; three alternating runs:

| Delivery | Datagrams lost in the receiver's socket |
| --- | --- |
| At once | 365, 411, 413 |
| At four times the original rate | 0, 0, 0 |

The `realtime` class was at first exempt, to keep its newest sample fresh; the first row is that class. It is now paced
too, with at most 0.5 ms between datagrams, which adds 25 ms to a one-second backlog of a 50 Hz feed instead of 250 ms.

## The default deadline

A busy vehicle's first failover to satellite dropped 1 to 3 s of video. The wrong guess was a slow controller. In 30
simulations (1.5 Mbit/s, 650 ms, 3% loss) the oldest datagram arrived after 1.8 to 2.6 s: the failure verdict, two round
trips for the initial window to grow past the feed's and the video's rate, and one repair. Its acknowledgment takes
0.33 s more. A deadline of 3 s is therefore missed by little, and the reset then discards everything in flight.

| Option | Result |
| --- | --- |
| A larger initial window | Not built: ten packets are already 0.5 s of a 256 kbit/s link |
| A fixed default of 6 s | Not built: it doubles the delay of video on an overloaded cellular link |
| Extending configured deadlines too | Not built: it overrides an operator who wants live video |
| 3 s plus five unloaded round trips of the fastest working link (replaced below) | 0 of 10 runs lost datagrams, against 3 of 10 (17 to 40 datagrams) |

The runs are of `the_default_deadline_covers_a_busy_vehicles_first_failover_to_satellite`, with real processes.

## A deadline that follows stalls

That extension came from link health, read when the 3 s had passed. In a handover no link is known to work at that moment,
or only the fast one that has just failed, so the extension was nearly zero when it was needed. The flow now measures its own
stalls, as gaps between acknowledgments, and keeps their extension until their backlog is gone.

24 agents each echoed 280 kbit/s beside three TCP flows, over Wi-Fi, cellular and satellite (650 ms, 1.5 Mbit/s) at 3% loss.
A run has 72 cases. *Churn*: one link works, and every 3 to 6 s another replaces it, satellite at a new address. *Move*: 40% loss
moves from Wi-Fi to cellular. *Overload*: 450 kbit/s for all flows, where every design drops about 60%.

| Extension | Churn: cases with loss | Move: cases with loss | Overload: median age |
| --- | --- | --- | --- |
| Five round trips of a working link | 17 of 72 | 1 of 72 | 2.3 s |
| Gaps of 200 ms or more | 0 of 72 | 0 of 72 | 5.5 s |
| The backlog that gaps of 500 ms or more leave | 0 of 72 | 1 of 72 | 3.6 s |
| **The same from 200 ms** | 0 of 72 | 0 of 288 | 5.1 s |
| Gaps from 100 ms, less twice the time that they acknowledge | 0 of 72 | 0 of 288 | 5.4 s |

The wrong guess was that gaps would tell a stall from overload. They do on a clean link, but on a slow and lossy one the repairs
are stalls too. A lost datagram damages video and a late one does not, so the default accepts the delay. The oldest datagram
under churn was 6.9 s old, which ruled out a limit of 6 s. A single handover from a settled link did not reproduce the loss
(0 of 72 before the change). With 40% loss on the only regular link for 14 s, every design drops datagrams: the link counts as
working, and carries less than the flow.

## What an expiry drops

A reset discarded everything unacknowledged, in both directions, however young. The flow now keeps datagrams until their
acknowledgment and repeats the young ones. Some of those have arrived, so the request says where each direction resumes.
An index in every frame would have changed the format; dropping only from the queue, without a reset, would deliver the
transport's 64 KiB of stale data after every tunnel. Outages of 5, 9 and 13 s lost 4.4, 8.2 and 11.6 s of datagrams before
both changes, and 0, 0.2 and 7.0 s after them.

Keeping all that had a quarter of the deadline left has a flaw: with an RTT above that quarter, no repeated datagram is
acknowledged in time, and the flow resets for ever. The margin became two round trips, and one with the next change.

## A stream for each direction

With `deadline_ms = 1500`, an echo flow got no reply for up to 4.8 s after a handover to satellite, and the default deadline
sometimes lost a single reply. The guess was a stale backlog in front of fresh datagrams. Traces showed the opposite: the
flow threw fresh data away.

| Cause | In the trace |
| --- | --- |
| An expiry reset both directions | Three times in a row, replies were in flight when the agent's own direction expired, and it discarded them |
| The deadline applied to the acknowledgment | The first reset came 0.12 s after its datagram had been delivered |
| A new stream expired before a loss could be repaired | It lived for 1.3 s; a lost first packet is acknowledged after 1.35 s |
| Streams were opened during an outage | The link returned to four resets, and to streams that lived for 0.2 s |
| After STOP_SENDING, the transport acknowledges what it discards, as well as what is still unread | Not seen. By the code, the gateway could forget a reply that the agent had not delivered |

Each direction now has its own streams, so a receiver never abandons data. The expiry waits one round trip for the
acknowledgment, and three after a stream's start. No stream starts while no link works.

Six cameras and three busy vehicles each echoed 280 kbit/s at 3% loss, through 69 changes to a satellite link alone: 414 cases
for the cameras. The bound is 2.95 s.

| Design | Gaps past the bound | Past 90% of it | Longest | Datagrams dropped, outages included |
| --- | --- | --- | --- | --- |
| One stream | 11 | 24 | 4.1 s | 46,579 |
| A stream for each direction, and the new expiry rules | 4 | 26 | 3.2 s | 28,473 |
| **The same, with a spare stream for replies** | 0 | 5 | 2.8 s | 27,679 |

In the second row, the gateway's reset and the agent's next request cost a round trip before the first reply. The agent now
opens that stream in advance. Streams that the gateway opens would do the same, but need a second dispatcher in the agent,
and a second mechanism for older agents. Limiting the transport's unsent bytes and never resetting was not built: a short
queue keeps the scheduler off slower paths, and an outage still leaves a window of stale data to deliver first.

The busy vehicles, with the default deadline, had 4, 6 and 2 gaps past the bound, none of them from an expiry. Higher classes held
the new link's window, and a rescue moved the stream by 256 bytes a round trip, so one datagram took up to five.

## Video's first packets on a satellite link

Rescues of 1,500 bytes removed the gaps on Wi-Fi, but not on a satellite link that has just started. Its window of 14 kB goes to the
backlog of higher classes, and video's sixteenth of it is less than one packet a round trip. Each datagram thus waited for a rescue, and
the first rescue often held one that had already arrived. Video now starts with credit for four packets.

Each row compares two builds that ran side by side on a loaded machine, and counts the gaps past 90% of the bound. The busy vehicles
have the default deadline and go through handovers. The 90 cameras have `deadline_ms = 1500`, and first use the satellite link after an outage.

| Change | Busy vehicles | Cameras |
| --- | --- | --- |
| Repeating the whole rescue instead of 24 bytes | 6 to 10 | 21 to 16 |
| The credit, on every link that starts | 7 to 0 | 18 to 4 |
| The credit, on links below 72 kB/s | 4 to 6 | 13 to 0 |
| **The credit, on links with an RTT of 250 ms or more** (over three times the cases) | 64 to 7 | Not run |
| The same credit for `bulk` too | 4 to 9 | Not run |

On a separate machine, the chosen variant took the longest gap in 132 busy cases from 1.16 to 0.91 of the bound, and in 66 camera cases from 0.88 to 0.78.
On every link, the credit also puts video ahead of the feed where the window needs no help, and `cell_rate_fall` failed with it. The rate was
the wrong condition, probably because a satellite link keeps its estimate from an earlier use.

Some of these runs lost 7 s of video on healthy links, which looked like a new defect of the controller. An older build did the same
beside them: the machine was saturated, and 30 to 100 ms of scheduling jitter had shrunk a window to 4 kB.

## What is left

With all of these changes, 53 changes to a satellite link alone gave no gap past 0.86 of the bound, in 159 busy cases and 318 camera cases.

Two replies were still lost, so blaming STOP_SENDING for the single lost replies was probably a wrong guess. After an outage of 4.3 s,
video got about three datagrams a second on the satellite link, in each direction, for 4.5 s. The oldest reply reached the limit of 10 s. That
expiry dropped everything older than 3 s, including two replies that were 3.6 s old and had been sent after the link returned. Keeping
all that have a quarter of the 10 s left would save them, but leave the flow 7.5 s behind after every long outage. That was not tried.
