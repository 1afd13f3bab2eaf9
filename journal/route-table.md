# One table judges the routes

## Problem

A stream without hedging became overdue, collected proof against its gateway, and only then attached to the standby. An idle stream, or one with a backlog, asked nothing.
In 880 directed runs with 1% loss, 742 passed the bound. A gateway that was starved of CPU kept its vehicles, because each stream's timeout grew with its RTT.

## Options

| Option | Result |
| --- | --- |
| Each stream attaches to the standby when overdue, with a heartbeat of its own | 94 of 880 late. Its packets grow with the number of streams, in an overload too |
| A probe pipe that the table owns, with session requests | Not built. Each probe needs a new QUIC stream at an older connector, and a distributed node has no session |
| A shared table; the probe is one stream's request for a report (chosen) | No change on the wire or at the acceptor. `results-of-earlier-releases.md` has its stalls |
| End-to-end probes of idle routes in the agent | Not used. By arithmetic, three packets twice a second are 1.3 GB a month against a budget of 700 MB. The link's probe checks the first hop, and the gateway reports the second. The library's default is to probe |

[One comparison](one-comparison.md) later replaced the hedger's own rule. Hedging stays for `realtime`. Only the acceptor can notice within 150 ms that a sparse downlink is late.
The verdict with its class shortfall, inflow meter and search stays too, because direct flows depend on it.

## Overload

Stalls in the two windows that must have none, behind an upstream queue of 5 s at 1,700 packets a second:

| Variant | Seeds with stalls |
| --- | --- |
| Before the table | 1 of 12 |
| Every slow route is compared each 5 s | 5 of 6. About 170 comparisons a second, of which almost none moved anything |
| No comparison with a gateway that reports a queue until a fault has lasted, and each 15 s for a slow route | 5 of 6. The comparisons were not the cause |
| Also, no request with each write of a distributed stream on a slow link | 2 of 12 |

Without any such request, one seed of `weak_link_is_no_worse_than_a_dead_one` failed. Its p99.9 ranges from 420 to 1,010 ms over six seeds with either build, and
that of its dead link from 530 to 1,075 ms, so it is mostly noise. Steady flows keep their requests unless the gateway reports a queue.

## Two gateways at once

`site_loss.toml` without sites had gaps of up to 2.0 s. The search dialled six gateways over the fastest modem, which had no coverage, and one at a time over the other.
Echo requests to eight gateways on each overdue interface, and dials to the first two that reply, give 0.90 to 0.95 s on three seeds.
On one of them, one downlink message of an otherwise idle stream passed its bound by 11 ms.

## Left

- With an RTT from 250 ms, a failover takes three exchanges, and the loss of a packet in any of them costs a round trip.
- The checker now holds feeds to the bound at node faults. In 1,000 random schedules with such faults, 21 failed with a first version of that rule, nearly all with several overlapping faults.
  In two traces, the search waited until a second link with a long RTT had failed, and the standby's gateway was dialled late. A sweep that starts at the failure of the fastest link was not tried.
- A crash just after a pause of the standby still stalls a feed for 1.9 s. Counting a link as overdue despite a queue that only another gateway has reported gave 1.98 s, so that is not the cause, or not all of it.
