# The classes of stalls that remain in random schedules

## Problem

`explore` should fail at most 10 of 100,000 schedules, and failed 40 of the 10,000 from seed 983,000,000. Every failure is a stall; none loses or alters a byte.
The [earlier 0.1%](causes-of-random-stalls.md) came from a checker that excused faults of gateways. Those are now three quarters of the failures or more.

## Classes

A script assigns each failure to the first row that matches the faults from 3 s before its stall until its bound. A class is therefore a circumstance, and not a traced cause.
Some of the first column's schedules were reduced. "Long" counts the last column's failures whose best link has an RTT of 250 ms or more.

| Faults near the stall | From 983,000,000, before | From 991,010,000, before | After | Long | Median multiple of the bound, after |
| --- | --- | --- | --- | --- | --- |
| A gateway restarts without its secret, usually beside other faults | 14 | 20 | 17 | 10 | 1.18 |
| Several gateways fail | 16 | 5 | 7 | 3 | 1.23 |
| One gateway fails, during an outage of a link or alone | 7 | 4 | 6 | 5 | 1.05 |
| A link or cell changes its rate, RTT or loss | 3 | 6 | 7 | 3 | 1.13 |
| Outages and rebindings only | 0 | 2 | 3 | 1 | 1.03 |
| A reachable gateway stays unused for over 20 s | 0 | 1 | 1 | | |
| **Of 10,000** | **40** | **38** | **41** | **22** | |

## Causes that were fixed

| Cause | Example | Change | Failures of 12 seeds, before and after |
| --- | --- | --- | --- |
| A gateway without its secret was no route until its verdict | 983004132 | [It is dialled once it replies to echo requests](gateway-without-secret.md) | 12, 0 |
| Its old connections looked healthy | 983009458 | Their streams count as overdue | 12, 0 |
| A standby that receives nothing keeps sending, which was taken for a rebinding | 983002960 | That excuses it only if it fell silent together with the primary | 2, 0 |
| A connection has no hop while its interfaces are down, which ended an idle stream's checks for good. The new link to a dead gateway then stayed unproven | 983008386 | The checks go on, and such a link is overdue after a probe timeout | 4, 1 |

Together they fix 16 of the 40 that guided them. On other seeds the gain is within the noise: 31 and 23 of the 8,000 from 991,000,000, measured one change earlier, and 38 and 41 of the 10,000 above.
Any change of packets moves marginal schedules across the bound in both directions. The 45 schedules with a recovery violation in either of the last two runs, each with eight other seeds, fail 181 runs before and 141 after.
Seven of them fail at least four runs fewer, and 991019566 fails four more, for a reason that was not found. The 90th percentile of the feed's age above an ideal sender's is 2,220 and 2,161 ms, and the bytes on the wire are equal.

## Why the target is missed

No remaining class has one cause. Over half of the failures are on a long link, where [a failover to a new connection takes two round trips more than the bound allows for](one-comparison.md), and one lost packet passes it.
Removing those means using a connection before its handshake is confirmed, and dialling without an echo's reply. Even that would leave about 20 in 10,000. These were traced, and left:

- While no gateway answers, one without its secret is dialled only after 2 s and two echo replies, so that a NAT's reboot causes no handshakes (983006014).
- An echo reply that has waited in a stalled modem gives the handshake an RTT of 1.7 s, so a lost Initial packet costs over a second (983000735).
- Dials try a link that has just become slow, for over 3 s, before a fast one (991018737).

## A feed beside 74 connections on 256 kbit/s

`feed_backlog_through_both_gateways` had come to fail 64 of 300 seeds instead of 13. In most failures, a period of 43% loss delayed one answer, and the [comparison](one-comparison.md) moved the feed to the standby's gateway.
After the outage its backlog filled the modem's queue from a second congestion controller. The other connections then sent nothing but stall probes, and so did the probe for the route's return.

| Change, each alone | Failures | Kept |
| --- | --- | --- |
| None | 20 of 100 | |
| Stall probes count in the other gateway's simulated queue | 14 of 60 | No |
| The wait on the vehicle's own link does not count against a route's return | 15 of 100: the move of the backlog stalls instead | No |
| Above 15% loss, a gateway that acknowledges has 1 s more to relay an answer | 3 of 100, and 19 of 300 | Yes |

A feed that leaves its gateway for a real fault can still end in that state.
