# Paused readers of a forward blocked its other connections

The documents stated this limit, and an independent check, by a model, showed it with 200 connections whose service read nothing.

**Cause.** Each paused stream holds at least 512 KiB of its connection's 32 MiB, and credit cannot be taken back.

| Option | Why not |
| --- | --- |
| A connection window that covers every stream | 4 GiB for one forward. At a vehicle's memory limit, unacknowledged packets would block its other forwards too |
| Initial stream windows of 64 KiB | Up to three more round trips for every large message, and idle streams would hold the growth that later ones need |
| The sender restrains itself when little credit is left | It cannot tell that state from a receiver that updates its limit late, so other stacks could deadlock |

**Fix.** A receiver may name a reserve in a transport parameter. Once the connection's credit is used up, a sender takes from it only for a stream
whose own limit shows that under 16 KiB are unread, apart from its window's growth. It reports being blocked, so that the receiver raises that limit
at any progress. Nothing changes before the point at which the streams used to hang, nor with a peer that does not know the parameter.

**Cost.** A forward with 8,192 paused readers buffers up to 192 MiB instead of 32. Beside paused readers, a connection gets about 16 KiB in a round trip.
The library's default stays 0, because `max_connection_receive_window` is its documented bound on memory.

**Tests.** `paused_readers_of_a_direct_service_block_no_other_connection` and `paused_streams_at_the_stream_limit_block_no_other_with_a_reserve`.
