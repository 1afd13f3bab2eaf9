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

After a reset, the flow continues on a new stream with the same flow ID, and the gateway keeps its source port. Queued
datagrams older than half the deadline are dropped then, because they would make the new stream expire at once.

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
| **3 s plus five unloaded round trips of the fastest working link** | 0 of 10 runs lost datagrams, against 3 of 10 (17 to 40 datagrams) |

The runs are of `the_default_deadline_covers_a_busy_vehicles_first_failover_to_satellite`, with real processes.
