# Forwarding TCP through the agent

## Problem

Unmodified programs must get TCP's behaviour across the tunnel, and must never take a failure for a clean end of file.

## One QUIC connection for each forward

| Option | Why not |
| --- | --- |
| One for each TCP connection | A handshake before the first byte: 650 ms or more on satellite |
| One for each class | Paused readers of one service would use up the connection window of the others |
| **One for each forward** | Costs a PING every few minutes; links, probes and congestion state are shared anyway |

The window concern is real. With 40 connections of one forward filled until they blocked, the agent held 51 MiB and a
further connection of that forward could not send its request. Bounded memory makes some such limit unavoidable, so it is
confined to one service and documented.

## Who closes a draining connection

The obvious design has the agent close the connection when its last stream has finished. That is wrong: "finished" means
that the gateway's transport has acknowledged the bytes, while a slow service may not have read them yet. If the gateway
closes instead, the same holds in the other direction. So the agent sends `retire` when it has no stream left, and the
gateway closes when it has none left either. Streams are accepted in order, so no earlier stream can be missed.

## Noticing a failure while blocked

A copy loop sees errors only on the side that it is waiting for. Three waits need a second source:

| Waiting for | Also watches |
| --- | --- |
| The socket to be readable | The send stream's failure |
| The socket to be writable | The receive stream's reset, which needed `RecvStream::failed` in the library |
| The stream, in either direction | `EPOLLERR` on the socket |

`tokio::io::copy_bidirectional` has none of these, and holds 16 KiB for each idle connection: 80 MiB for 5,000. Allocating
a chunk only when data is ready gave 11 MiB with one connection and 25 MiB with 5,000, or 2.9 KiB each, stream state
included.

## A wrong guess: link health at the gateway

The fleet page first showed the transport's link health. In the first real-process test, a link that had been cut for
30 s was still `healthy`: a gateway that sends nothing gets no evidence. Probing from the gateway would double the idle
traffic on metered links. The agent already probes, so the gateway now reads silence as failure.

## Many connections that all send

5,000 connections had been timed one message at a time, which showed no gap. With all of them sending, the agent held
185 MiB: each blocked connection kept the 32 KiB that it had read. The relay now peeks, offers the bytes to the stream,
and discards from the socket only what the stream took. Three alternating runs on 2 cores, whose builds also
differ by ten minutes of transport changes:

| | One connection | 5,000 connections | Agent's peak memory with 5,000 |
| --- | --- | --- | --- |
| Read, then write | 432 to 491 MB/s | 56 to 60 MB/s | 184 to 187 MiB |
| **Peek, write, discard** | 410 to 470 MB/s | 36 to 45 MB/s | 88 to 89 MiB |

A vehicle runs out of memory long before its links reach either rate, so memory decided.

The rate of 5,000 was then a tenth of one connection's. The profile was flat, and led by wake-ups and the copy of the peek.
Both causes were in the transport's streams. Three alternating runs on 8 cores:

| | One connection | 5,000 connections | Agent's peak memory |
| --- | --- | --- | --- |
| Before | 342 to 451 MB/s | 41, 42, 42 MB/s | 91 MiB |
| One blocked writer resumes for each acknowledged frame | 340 to 405 MB/s | 65, 68, 71 MB/s | 91 MiB |
| **And a stream's turn lasts for several packets** | 311 to 363 MB/s | 228, 245, 281 MB/s | 75 MiB |

Each freed MiB of the send buffer had woken every blocked writer, and each peeked 32 KiB to find the room taken. They still
all resume when their class has no backlog, since no further acknowledgment may come. A turn for each packet made the gateway
wake a task and write to a socket for each 1.4 kB. A fixed turn of 16 KiB would be half a second at 256 kbit/s, so its length
follows the rate: at most 0.5 ms, and at most what gives every stream four turns a second. Below 20 Mbit/s nothing changes.

## A later slowdown of 5,000 connections

After the changes to rescues, the window and acknowledgments, three alternating runs of each build gave these results. The cause is not traced.

| Build | One connection | 5,000 that all send | Agent's CPU with a feed and video |
| --- | --- | --- | --- |
| fd52bed | 334, 398, 381 MB/s | 213, 271, 203 MB/s | 5.0, 4.5, 3.9% |
| e0f8395 | 461, 510, 565 MB/s | 91, 215, 188 MB/s | 6.3, 4.6, 4.7% |

Two later runs of the same code on a 32-vCPU machine gave 287 and 251 MB/s with a flat profile, so the slowdown may have been the host's.
A third stopped at the test's memory limit: the agent held 33 MiB with 5,000 idle connections, against 30 and 31 in the others.
