# Stale and lost data at the relay's sockets

## A gateway that was paused

A gateway was stopped for 10 s. The vehicle failed over, its client got a reset and sent the request again through the next
node. When the first gateway resumed, its socket still held the old request and its FIN, so the service read the new request
and then the old one, with a clean end. The vehicle's CONNECTION_CLOSE does not prevent this: it lies behind the data in
the socket, may have been dropped there, and a stream that has arrived completely stays readable after a close.

| Option | Why not |
| --- | --- |
| Discard the socket's backlog after a pause | Data that was read just before the pause, or that waits for a slow service, is as stale |
| Close every connection after a pause | A pause of 1.5 s must close nothing |
| A question and answer between gateway and agent | Released agents cannot answer |
| Block reads in the library | Uploads and resumable streams need no such delay, and a relay also holds bytes that it has already read |
| **PING frames sent after the pause, awaited by the relay before each write** | Chosen. Every QUIC client acknowledges them, and a closed one cannot |

These were compared by reasoning, not built.

- The protocol's existing pause detection compares the time with the next timer, so it misses a pause of a worker whose
  timers are far away. A plain gap between two uses of the worker would take an idle worker for a paused one, and add round
  trips to a lone vehicle's return from a tunnel. A worker therefore runs at least every 250 ms, and a gap over 1 s is a pause.
- There are two round trips. With one gateway the connection survives the pause, but datagrams have expired meanwhile, and
  the agent sends their RESET_STREAM only once a link works again, which can be after its first acknowledgment. One round trip was
  not tested.
- A connection that is accepted in the first second after a pause is confirmed too. A standby connection is accepted with its
  first stream, which may have waited in the socket.
- A pause in which the monotonic clock stops too, as in a suspended host, is not detected.

Both tests in `pauses.rs` fail on the first release, and pass with its agent against the new gateway.

## A connector or agent that was paused

The first guard covered one direction of one program. A connector that resumed after 28 s still delivered a whole request whose client had been reset.
Trying each program and each direction found six more such inputs: seven of the nine tests in `pauses/` failed.

| Option for a resumable stream | Why not alone |
| --- | --- |
| The gateway's PING, on each attachment's connection | The gateway answers for an agent that has crashed, and bytes that were merged before the pause belong to no attachment |
| A report request, answered by the other end | An expiry is only an attachment's reset. Datagrams that are merged before that reset arrives stay readable |
| Close all attachments after a pause | New attachments wait in the socket too |
| **The first two together** | Chosen. An attachment is not read until its gateway has answered, and nothing is delivered until the other end has. Neither needs a new frame |

These too were compared by reasoning. Every worker now detects pauses, a client's as well, and `PauseGuard` gives the relays one interface for both kinds of stream.

- A guard on the agent could have lost data: a complete response that waits for a slow reader outlives its connection. The relay therefore delivers once both directions have arrived whole.
- A datagram's deadline began when it was read, so one that lay in a paused process's socket counted as new. `SO_TIMESTAMP` gives its age.
  That is wall-clock time, so an age counts only if the socket has not been found empty since.
- Linux keeps bytes and a FIN readable after a later RST. The relay read first and looked for errors second, and so forwarded an aborted request with a clean end.

## A reader that pauses after both ends

With both directions finished, the relay closed its socket while up to a send buffer of data was unread. Linux gives up such an
orphan after a few minutes of zero-window probes, and the reader got a reset although the writer had seen a clean end.
The relay now keeps the descriptor until the connection has reached its closed state. `epoll` reports a socket with both
shutdowns as always ready, so the state is polled, at intervals that grow to 1 s. With a pause of 400 s, the first release ends in
a reset and the new relay delivers all 500 kB in both directions.
