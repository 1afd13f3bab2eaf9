# One bit decided on a gateway, and only two gateways counted

Found by independent checks of the core, of recorded histories and of field cases, by models.

| Trigger | Effect |
| --- | --- |
| The modems reach only a third gateway, and the satellite link reaches all | The feed stayed on satellite, and other classes stalled for as long as the fault |
| Only a `realtime` link reaches the primary gateway | Every other class hung, although a modem reached the standby |
| A gateway receives only small packets | The vehicle stayed on it |
| Both gateways crash while a forward is connected to a third | The feed waited for the verdict, 1.4 to 4.9 s |
| An agent starts with only a `bulk` link | No upload for minutes |

**Cause.** "A regular link answers small probes" decided whether to compare, search and move, whatever the link's `classes` and packet size. A search needed complete silence, and a new standby needed a regular link
to the primary or the old standby. A dial waited for those of higher classes, which could not use its link.

**Fix.** A link *serves* a class if it is regular, works, permits the class and, except for `realtime`, is not undersized. A gateway has a *shortfall* if no regular link to it works, or none serves a class that is used on it.
The existing comparison runs for either, on the interfaces that could end the shortfall.

- While no connected gateway answers there, echo requests look for another, and only one that replies is dialled, at most once a second. That does not start beside a gateway that reports an overload.
- The verdict affects only the unserved classes, and closes a connection only if no link carries it. The primary changes only if the successor serves all that it did; otherwise the classes use different gateways.
  Rebalancing has the same condition, or it would undo the move.
- An idle standby's link never learns that it is undersized, so its answers would move a vehicle whose own interface is undersized, to a gateway that it cannot dial. Beside an undersized link, a gateway counts only after a new handshake on that interface.
- A replacement of the standby considers every connected gateway, and tries each gateway once before any twice.
- A dial waits only for classes that may use all of its links.

**What else was needed.** With a limit of 700 bytes the first version did not move: the link's health never changed after the detection, so nothing woke the client. The detection now reports the link as changed.

**Costs.** A regular interface that is up but reaches no gateway, while a class needs it, gets an echo request of 22 bytes every 150 to 400 ms. An undersized link that a class needs causes a standby dial after 0, 4, 8 and 16 s, and so on up to once a minute.
Direct connections of an unserved class are reset after about 4 s, as they were beside a restricted backup link.

**Tests.** `gateway_faults::choice`. `outage_of_the_only_link_of_a_class_moves_and_closes_nothing` guards against a false verdict.

## No gateway serves every class

A test with random routes and `classes` found three more cases: a class returned to the primary gateway over a backup link, it waited behind a standby that answered but did not serve it, and rebalancing
asked it to leave the only gateway that did.

A verdict now holds for its classes until the gateway serves them again. Their dials start with a gateway that serves them, and echo requests continue for each class that no connected gateway serves.

**Test.** `each_class_settles_on_a_gateway_that_serves_it_under_random_routes`: 100 seeds with three sets of routes each. Each class settles within 20 s, and does not move in the last 80 s.

## A refused stream failed before it had tried every gateway

**Cause.** The delay between two replacements of the standby grew to 5 s, so the stream's 15 s ended before the last of 24 gateways. On a backup link the standby was never replaced, so a third gateway was enough.

**Fix.** After a refusal, the first round over the gateways has no such delay, and may use a backup link. It ends when each has been visited, or a dial reaches none. A stream that has once reached its peer waits for that, at most 60 s.

**Cost.** A connector that no gateway reaches costs each vehicle with an open stream one handshake with each gateway, also on a metered link. With many gateways on a long link, the reset comes later than 15 s.

**Tests.** `refused_stream_finds_the_only_gateway_that_reaches_its_peer_and_stays_there`, `refused_stream_tries_every_gateway_over_a_long_or_a_backup_link`, `stream_that_every_live_gateway_refuses_fails_after_15_s`.

**Independent check of the 60 s,** by a model, from the code only: justified. The 15 s apply when no gateway reaches the peer, which is unknown while one is untried, and an earlier reset would end a stream that has a working route.
The extension ends 3 s after the first round, and new streams keep 15 s. The figures of 15 and 20 s in the manual do not mention it.
