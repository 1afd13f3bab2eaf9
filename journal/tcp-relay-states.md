# A reset is an abort only if nothing else explains it

**Problem.** Of 2,000 messages that were written and closed during an outage of 100 s, 10 to 15 were discarded. A client's kernel frees a closed socket after 60 s. A SYN from the same port then
gets a challenge ACK and answers with a reset, which gives the same EPIPE as an abort. A service's greeting to a closed client did the same. Separately, a response had only 40 ms to leave before
the reset of a close with unread input, so 47 of 120 were lost on links with 1% loss.

| Option | Result |
| --- | --- |
| Deliver everything that ended with a FIN | Not built: it delivers a half-closed request long after [its abort](aborted-requests.md) |
| Ignore a reset from 60 s after the FIN | Not built: that time is the client's setting |
| Wait 4 s for a new connection after every such reset | Not built: every abort of a half-closed request is then 4 s late |
| Wait that long only if another segment came between the FIN and the reset | Kept. `tcpi_segs_in` counts the SYN |
| Count segments only at the FIN | Failed: one keepalive probe looked like the SYN, so 16 of 16 aborted requests arrived beside their retries from the same port |
| Count them each second until delivery, and trust a count that has lasted 1 s | Kept. A probe is in doubt for up to 2 s. A single sample could fall between a SYN and its reset, and lose a message |
| A reset with a segment of the relay in flight is a close | Kept. It replaces the special case for [the relay's FIN](reset-from-a-discarded-socket.md) |
| A response waits for its acknowledgment, for as long as it makes progress | Kept |

The service must still learn that its client has gone, but a plain reset would discard the part of the request that it has not read. Code 8 tells the other relay to deliver that first.

**Cost.** This reverses [an earlier choice](response-before-a-reset.md). A response or a half-closed request that is aborted within 1 s, on a connection with input, arrives if a link returns
within 3 s. The relay's socket is the same as after a close with unread input. A client that closes with unread input and no shutdown still loses what cannot leave in 40 ms, because that is also how it cancels a request.

**A longer flush through a connector failed.** A resumable stream reports its progress only every 2.5 s, which delays each such reset by that time and uses most of the 3 s. Adding 2.5 s to the
timeout truncated 4 of 12 responses instead of 6 (one run each, 650 ms, 500 kbit/s, 2% loss), and delivered a request that had been aborted in an outage. It was reverted. A report on demand is not built.

## A keepalive probe looked like a SYN

**Problem.** A request that was aborted within 2 s of a keepalive probe arrived beside its retry from the same port. Both histories give the socket the same error and counts.

| Option | Result |
| --- | --- |
| Sample the counts more often | Not built: it only narrows the doubt to one RTT |
| The namespace's `TCPSYNChallenge` counter | Not built: any other reused port restores the doubt |
| Tell the resets apart by their ACK flag | Not built: a filter shows a flag only by dropping the segment, and the flag depends on the client's stack |
| Drop SYNs on every stalled socket | Not built: each reused port would wait 1 s for its repeated SYN, 10 to 15 times in 2,000 messages and more in a longer outage |
| Admit either SYNs or other segments, and change when the blocked kind arrives | Kept. A closed client sends nothing but the SYN of its port's next user, so it pays nothing. A live one loses one probe |

The filter starts 750 ms after the FIN, so a message that leaves within a satellite's RTT costs no system call for it.

## A window update looked like a SYN

Any segment in those 750 ms put a later abort in doubt. The socket's count of drops failed to separate them, since it includes an ACK after a FIN. TCP answers a SYN and no ACK,
and only that answer draws the reset, so the relay now rules out as many segments as went unanswered.
A repeated FIN still leaves the same counts as a SYN. A filter from the FIN on was not built: it has to drop either the SYN of a client with a fixed port, which then waits 1 s for every message, or the ACKs of every response.

## A retransmitted FIN looked like a SYN

If the relay's ACK is lost on the vehicle's LAN, the client retransmits after 200 ms. TCP answers that like a SYN, so an abort in the next 2 s was in doubt. With the client's input blocked for one or three
retransmissions, the aborted request arrived beside its retry in both tests. The claim above, that a filter from the FIN on must delay healthy connections, was wrong: it considered only two kinds of segment.

| Option | Result |
| --- | --- |
| Compare `tcpi_last_ack_recv`, which a retransmission updates and a SYN does not | Not built: it rules out one segment, and two retransmissions still equal one and a SYN |
| From the FIN on, drop segments with data or a FIN | Kept. All of them are duplicates. SYNs, resets and ACKs pass, so no new connection or response waits |

It costs two `setsockopt` calls for each client that shuts down. A client whose ACK was lost gets the next one when its message is delivered, or from 1.75 s on.
A keepalive probe without data within those 750 ms is still in doubt. Linux sends none before 1 s, and a filter cannot tell it from an ACK without the sequence number.

## False clean ends in a rolling upgrade

A checker, written by a model, reported ten ends of file without a shutdown. It excuses one only if the same program's write fails within 0.1 s, and those runs lagged by up to 1.7 s.
Two runs that recorded the socket's state at each of 3,465 ends of file found four without a shutdown. None had received a FIN, and each program's write had [taken the reset](reset-taken-by-a-writer.md).
The ten themselves were not reproduced. Of three deliveries 3 s after an abort, two followed a stall of a link, whose queue keeps its packets. The third was a service's reset on a satellite link, where bytes that make progress precede it.
