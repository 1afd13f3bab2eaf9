# One queue for each service

**Problem.** With SYN cookies, `connect` succeeds while a full accept queue has dropped the handshake, and any segment but the first then draws a reset. The
[repeated attempts](accept-queue-overflow-after-an-outage.md) also signalled overload by refusing messages. Three checks lost 51 of 400, 199 of 500 and 37 of 300.

A model on real sockets, with 300 messages and a backlog of 5, lost these with 24 concurrent attempts:

| Policy | Lost |
| --- | --- |
| A slot is held until `connect` returns | 48 to 53 |
| It is held until the first ACK | 2 to 9 |
| Replay if nothing was acknowledged | 0, but one run of this policy had 2 duplicates |
| One segment, and no FIN, until the first ACK | 0. Kept |

Attempts belong to the queue and not to a stream, so a hung address delays nobody, and vehicles take turns as connections succeed. A fixed window was not built: a small one limits a healthy
burst to a few connections in each RTT, and a large one leaves many first segments in exponential backoff. The window grows with each handshake and halves with each dropped SYN.

On a loaded host, a thread returned its socket after that of the next attempt, and two successive connections reached the service in reverse order. Each attempt now waits until its predecessor has its socket, which makes that rare; [a backlog](#the-order-of-a-backlog) needs more.

**Cost.** A connection's second segment and its FIN wait for one backend RTT and a poll, from 1 ms. The kernel has no event for an ACK that the relay could tell from a reset.

**Limit.** A connection whose client sends nothing has no segment to repeat. If its handshake is dropped, a service that speaks first never sees it, as without a forward.

## Complete messages at a hung service

**Problem.** A service that accepted nothing for 12 s lost 273 of 300 messages, whose clients had closed and saw no reset.

A failure now only notifies a waiter, which stays in its position if its stream's end has arrived. Queueing it again would have let later messages overtake it.
Keeping every stream with bytes was not built, because a reset is what moves an open feed away from a dead host.

An immediate refusal still resets a complete message. Whether its FIN has arrived by then is a race, and a half-closed client expects the reset. The agent could keep the bytes and try another gateway,
but code 3 also ends streams whose bytes a service has seen, so that needs a new code and a capability.

## The order of a backlog

**Problem.** Three messages reached a restarted service in the wrong order in 16 of 24 concurrent runs on four cores, and 100 messages in 7 of 8. There were three causes; the first guess was that there was one.

| Change | Three messages: failed runs of 24 | Cause that it removes |
| --- | --- | --- |
| After a stall or a failure, a vehicle has one attempt at a time, which begins once the service has acknowledged the previous connection | 11 and 15; 100 messages: 0 of 12 | Two threads connect in any order, and a full accept queue drops any handshake |
| The agent's connections open their streams in turn | 7 and 4 | Those that waited for a gateway were woken in a random order |
| The queue sorts a vehicle's streams by their IDs | 0 | A later stream's request arrived first |

One attempt at a time for the whole service was not built, because a fleet's backlog would drain at one connection in two RTTs. Neither was one at a time for every vehicle's connections, which would
slow a healthy burst likewise. A vehicle's first handshake now precedes its others, which costs a burst one backend RTT.
