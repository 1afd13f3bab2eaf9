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
