# A new connection waited over 15 s for an unreachable connector

An independent check, by a model, saw resets after up to 18.5 s. With connections opened every 0.7 s after a cut, the worst was 22.8 s.

**Cause.** For 5 s after a connector falls silent, its gateways still accept attachments and the agent still has its session. The stream's 15 s began only
with the first refusal, up to 8 s later, and ended only at a retry, up to 1 s late.

**Fix.** A new stream counts from its opening, if the first refusal comes within 9 s. A later one may follow an outage of the links, which must not use up the time.
The last retry is at the deadline.

Seconds until the reset, with the programs, for ten new and two open connections in each run:

| Gateways | RTT | New, before | New, after | Open, after |
| --- | --- | --- | --- | --- |
| 1 | 60 ms | 15.0 to 22.8 | 15.0 to 15.1 | 22.2 |
| 3 | 60 ms | 15.0 to 19.3 | 15.0 to 15.1 | 21.7 |
| 3 | 650 ms | 15.0 to 21.5 | 15.0 to 15.6 | 21.5 |
| 24 | 650 ms | 15.0 to 21.4 | 15.0 to 15.4 | 38.3 |

What remains is the last attempt's round trip. An open stream may wait 60 s from its first refusal [while gateways are untried](choice-of-a-gateway-for-each-class.md). The manual said 20 s, and now gives both.

**Not built.** A timer without a last attempt would reset a stream whose links fail during the 15 s.

**Cost.** A stream that opens in the last 9 s of an outage has only the rest of its 15 s to find a route.

**Test.** `the_wait_for_the_first_refusal_counts_towards_the_15_seconds_unless_it_was_an_outage`.

`explore --first-seed 783000000 --count 10000` fails 7 schedules with this and the [fix for UDP replies](reports-behind-a-backlog-of-datagrams.md), 10 on commit 0a85bea and 8 on 6fe6360.
The three further ones of 0a85bea are `false_saved_bytes`, which these fixes do not touch.
