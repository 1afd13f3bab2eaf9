# A reserve connection, and a shorter search

## Problem

32 of the 10,000 random schedules from seed 1510000000 failed. Each was reduced and traced with the vehicle's debug log, by a model.

| Main cause | Count |
| --- | --- |
| Neither connection works, and the new one comes too late. Most have an RTT of over 300 ms, and many a second fault before the first one's verdict | 15 |
| An established route answers late, or a gateway has restarted without its secret | 6 |
| Congestion control or the scheduler, after a change of a link's rate or RTT | 11 |

A failover to a new connection took five or six round trips: over one to notice the silence, one for an echo, two for the handshake, and up to one for the message. The bound allows three and a second.

## Changes

| Change | What it replaces |
| --- | --- |
| Above an RTT of 150 ms, a search's first round also dials one gateway | The wait for an echo reply |
| A search's connection is used before its confirmation. It has one path until then, and never serves a dial of the application | The handshake's second round trip |
| A third gateway is dialled once the primary is silent, and becomes the standby | The standby's dial after the verdict |
| An answered search is never cancelled, and may become that reserve | The rule that compared its gateways with the working ones |
| The standby's bytes count as traffic | A feed that had moved there counted as sparse after 2 s, and waited three timeouts |
| A reply on a link with half the RTT starts another handshake | |
| An application's dial ignores other gateways' echo replies while its own answers | It could land on a gateway that was neither the primary nor the standby, which no search then covered |

The 2,500 schedules with a partition or a changed state directory from seed 1620000000, reduced to their feeds. They guided the work, and each row includes those above it.

| Variant | Failures | Above 0.9 of the bound | Bytes, and metered bytes |
| --- | --- | --- | --- |
| Before | 35 | 55 | |
| The dial without a reply, the standby's bytes, and no cancellation at a reset | 33 | 44 | +0.5%, +0.5% |
| The reserve, the faster link, and the application's dial | 28 | 39 | +0.9%, +1.6% |
| Use before the confirmation | 22 | 31 | +0.8%, +1.8% |
| Only the standby's own timeout replaces it | 18 | 27 | +0.7%, +0.9% |

Of 8,000 unreduced schedules from seed 1625000000, which guided nothing, 16 failed. That build had changes of congestion control too, and two of the 16 pass after later ones. The goal of one in 1,000 is missed.

## Wrong guesses

- **The echo's round trip is the main loss.** The second row fixed seven schedules and broke five. Most failures had several causes.
- **The search's silence shows that the standby is silent.** It also starts at a timeout of the dead primary's satellite link, between two answers of the standby. A handshake of one round trip then replaced a working standby.
- **Any third gateway will do.** One in the standby's site delayed a tunnel feed by 0.45 s when the sites were partitioned next. The reserve now prefers another site, and a stream that the standby does not serve gets it without a handshake.
- **All of the standby's bytes may count as traffic.** That raised an idle vehicle's usage to its budget. Only a feed's rate counts.

## Costs

A gateway that is silent for about 0.4 s and then answers costs each of its vehicles one handshake, unless it reports a queue. A real failure costs none more than before.
On a long link, each silence that reaches its first round costs one Initial packet and its repetitions.

**Tests.** `feeds_on_a_long_link_keep_the_bound_when_both_gateways_crash_together`, `feeds_on_a_long_link_keep_the_bound_when_the_standby_crashes_before_the_primarys_verdict`, `reserve_connection_is_closed_when_the_primary_answers_again`.
An independent check, by a model, found that this doubled or tripled an idle vehicle's data on a lossy satellite link. A backup link now dials so only while it carries `realtime` data (`idle_usage_on_lossy_satellite`). The simulated library did not show the difference.

## A failover moved direct forwards twice

The project's own tests found this. At 3% loss, one lost packet of the standby lets the reserve replace it, up to three times before the primary's verdict. The verdict then chose the new standby,
although the direct forwards had already moved to the former one. `a_dead_gateway_resets_both_ends_and_new_connections_reach_another` failed 12 of 24 runs, and none of 12 without the reserve.
The successor is now a gateway at which the application has connections, and otherwise the standby. That passed 36 of 36. Each of those replacements still costs a handshake.
`known_issue_a_crash_on_a_lossy_link_costs_only_the_handshakes_of_its_replacements` shows that on one link with 3% loss and a message every 200 ms: 17 of 40 seeds took three or four handshakes instead of two, and none did without that replacement.
