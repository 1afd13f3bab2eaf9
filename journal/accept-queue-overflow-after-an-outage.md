# An outage lost messages that each had their own connection

**Found by** an independent check of the clients, by a model. A device connected, wrote and closed four times a second. Its service took 20 ms for each message, and had Python's listen backlog of 5.

**Cause.** After the outage, all waiting connections were dialed at once, and the full accept queue dropped most SYNs. Linux repeated those together a second later.
The service's kernel answered them all, mostly with SYN cookies, then dropped their ACKs, and reset them at their FINs. The rest timed out after 10 s.

**Fix.** An attempt that is unanswered after 0.8 s is closed, if its address has just accepted another. It then waits in its vehicle's queue, which repeats one attempt at a time,
with a timeout from 50 ms plus four RTTs. It fails once that address has accepted nothing for 10 s, or as its queue grows (see below). Attempts that are answered at once, or go to a silent host, are unchanged.

| Lost messages | Before | After |
| --- | --- | --- |
| An outage of 45 s: direct, through a connector, and in `standard` | 145, 146 and 151 of 208 | 0 |
| 600 waiting connections, with a backlog of 5, 50 and 128 | 500, 343 and 186 | 0 |
| The same with a backlog of 5 and 128, behind a queue of 5 Mbit/s | 508 and 176 | 37 and 22 |

**Cost.** A connection to an overloaded service can wait for longer than 10 s. A vehicle's repeated attempts take one RTT each.

**Still open.** First attempts overlap on a path with a delay. Those in flight as the queue fills are established only at the relay, and can be reset. TCP shows that only after their bytes have been written.
One handshake at a time would prevent it for one vehicle, but would limit every healthy burst to one connection for each RTT, and was not built. `connection_burst_to_distant_service` is expected to fail.

**Tests.** `a_burst_waits_beyond_the_connect_timeout_only_while_its_service_accepts`.

## Three faults of that fix

An independent check of it, by a model, found these.

| Fault | Cause and fix | Before | After | Test |
| --- | --- | --- | --- | --- |
| A service with two addresses still lost a backlog | Only one handshake was recorded, so that of the other address looked like silence. Each address now has an entry | 314 to 452 of 600 lost | 0 | `connection_burst_to_two_addresses` |
| A feed stayed on an overloaded service, although another gateway had a healthy one | No attempt failed, so no refusal moved the forward. From 10 s on, an attempt now fails if its vehicle's queue has grown over 8 s without shrinking | 3 of 900 timely | 425, and 574 with a listen backlog of 5 | `failover_from_overloaded_service` |
| A feed waited behind another vehicle's backlog | Vehicles shared 256 queues. Each now has its own | 19 and 25 of 100 late, by up to 12.5 s | 1, at 1.2 s | `only_the_attempts_of_one_vehicle_share_a_queue` |

A total timeout would also move the forward, but would lose the end of every backlog that takes longer. Before the first fix, 397 and 582 were timely.
A first rule failed attempts at any growth within 5 s. It lost 51 of 300 messages when a second outage's burst joined the queue: `connection_bursts_of_two_outages` now loses none.

**Still open**, each with an expected failure:

- A burst that keeps growing for 10 s looks like an overload. `long_connection_burst` loses 55 of 400 messages, against 202 with commit 6fe6360. That is the cost of the rule on growth.
- A vehicle repeats one attempt at a time over all addresses, so its backlog drains at about one address's rate. 47 of the 600 took over 55 s: `burst_rate_with_two_addresses`.
- Another vehicle's attempt that the full accept queue drops is first repeated after 0.8 s: `feed_beside_another_vehicles_burst`.

## Further open faults

A second independent check, by a model, found these. The causes are from reading the code, and no fix was attempted.

- Each vehicle gets about an equal share of the accepts. Beside ten backlogs, the queue of a feed without an outage therefore grows, and it loses 30 to 80 of 300 messages, against 5 without retries.
  The backlogs lose up to 6 of 1,200, against over 920: `feed_loses_nothing_beside_other_backlogs`. A service that pauses for 8 s has the same effect. Without the rule on growth, no feed would leave an overloaded service.
- An attempt to a hung address holds its vehicle's permit for 10 s, so the other address looks silent too. 3 of 11 runs lost 78 to 155 of 300 messages, against 210 with commit 6fe6360: `burst_with_one_hung_address`.

## Batches hid an overload

**Found by** the same check. A feed that connected in one batch every 3 to 5 s was still on an overloaded service after 90 s.

**Cause.** Its queue shrank a little between batches, and each shorter sample restarted the rule on growth.

**Tried.** An attempt also failed at the fourth successive batch that started from a longer queue than the previous one. The feed had moved after about 45 s, against 30 s without retries.

**Withdrawn.** A third independent check, by a model, drained 400 connections of an outage beside batches of 42 every 4.5 s. The 2 s samples aliased with that period, so the shrinking backlog looked like an overload,
and 21 to 23 of 820 messages were lost, against none without the rule. A silent loss is worse than a feed that is reported late. `failover_from_overload_with_batches` is an expected failure, which 6fe6360 passes.
