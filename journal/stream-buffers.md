# Stream buffers and flow control

## Problem

An idle connection may cost 10 KiB, a node passes 1.4 million packets a second, and paths with round trips from 30 to
650 ms take bytes of one stream out of order. A ring buffer keeps its peak size while idle. A list of received
fragments allocates for each packet, and its metadata is under the peer's control.

## Storage

Only the chosen design was built; the alternatives were rejected by arithmetic.

| Option | Why not |
| --- | --- |
| Whole 4 KiB pages with a bitmap of received bytes | No limit on fragments is needed, but 8,192 streams with one byte each hold 36 MiB, and a 200-byte record allocates a page |
| A pool of pages for each thread | Hidden state in a crate whose inputs are all explicit, and stale bytes of other connections in every page |
| **8 KiB pages, of which the first grows with its content** | Chosen. Page boundaries restart whenever the buffer is empty, so a record costs one allocation of its own size, and bulk data one for every six packets |

The FIN has an offset of its own in the send buffer. It then needs no state of its own for loss, copies and
acknowledgments in any order.

Measured in a release build, in one thread, on a machine under other load (three runs of 2 million frames each). One
frame is written, encoded, decoded, read and acknowledged, so the time covers both endpoints:

| Streams | Bytes in each write | Time for each frame |
| --- | --- | --- |
| 1 | 65,536 | 231 to 333 ns |
| 1 | 200 | 186 to 259 ns |
| 5,000 | 200 | 781 to 1,162 ns |
| 5,000 | 4,800 | 1,357 to 1,447 ns |

A stream's state is 584 bytes and the connection's stream state 592. Streams are found in a B-tree, which needs no keyed
hash and shrinks by itself. With 5,000 streams the cost is four to six times as high; it has not been profiled.

## Credit is taken at the write

Taking credit when a frame is sent would let an application buffer past the peer's limit, but the backlog of a class
would then depend on how streams share the connection's credit. Taken at the write, everything buffered is sendable and
the backlog is a sum. A reset returns the credit of bytes that were never sent.

Writers that wait for the connection resume together, once 1/32 of the buffer is free. Waking one at a time loses the
wake-up if that writer has gone away.

## The connection's window does not tune itself

The plan was to tune both windows. A small connection window protects nothing, though: credit occupies no memory, a peer
can make a window grow, and the stream windows already bound what an honest peer buffers. It would only cost a round trip
when many streams start at once. So it starts at its maximum, and stream windows grow out of a pool of three quarters of
it. Without the pool, two streams that grew to 16 MiB and then paused would stop the connection.

The first version returned a window to the pool as soon as it shrank, although the peer still held the old credit. Fourteen
paused TCP connections then blocked a fifteenth. A stream now keeps its reservation until that credit is used.
