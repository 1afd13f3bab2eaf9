# An outage lost messages that each had their own connection

**Found by** an independent check of the clients, by a model. A device connected, wrote and closed four times a second. Its service took 20 ms for each message, and had Python's listen backlog of 5.

**Cause.** After the outage, all waiting connections were dialed at once, and the full accept queue dropped most SYNs. Linux repeated those together a second later.
The service's kernel answered them all, mostly with SYN cookies, then dropped their ACKs, and reset them at their FINs. The rest timed out after 10 s.

**Fix.** An attempt that is unanswered after 0.8 s is closed, if its address has just accepted another. It then waits in its vehicle's queue, which repeats one attempt at a time,
with a timeout from 50 ms plus four RTTs. It fails only once that address has accepted nothing for 10 s. Attempts that are answered at once, or go to a silent host, are unchanged.

| Lost messages | Before | After |
| --- | --- | --- |
| An outage of 45 s: direct, through a connector, and in `standard` | 145, 146 and 151 of 208 | 0 |
| 600 waiting connections, with a backlog of 5, 50 and 128 | 500, 343 and 186 | 0 |
| The same with a backlog of 5 and 128, behind a queue of 5 Mbit/s | 508 and 176 | 37 and 22 |

**Cost.** A connection to an overloaded service can wait for longer than 10 s. A vehicle's repeated attempts take one RTT each.

**Still open.** First attempts overlap on a path with a delay. Those in flight as the queue fills are established only at the relay, and can be reset. TCP shows that only after their bytes have been written.
One handshake at a time would prevent it for one vehicle, but would limit every healthy burst to one connection for each RTT, and was not built. `connection_burst_to_distant_service` is expected to fail.

**Tests.** `a_burst_waits_beyond_the_connect_timeout_only_while_its_service_accepts`.
