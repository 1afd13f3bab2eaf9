# A feed was reset as its vehicle returned from an outage, although a gateway heard its connector

**Found by** an independent check of the programs under faults, by a model.

**Symptom.** During a vehicle's outage, its primary and standby gateways were cut from the connector, or restarted. A third gateway still heard it. The agent reset the feed just after the return,
in 3 of 14 runs with 16 to 24 vehicles and lossy links.

**Cause.** The [inquiry](connector-failover.md) leaves a gateway out once others have answered three queries. That assumed that all gateways answer equally fast, which is false just after an outage. Two traces showed the verdict
0.30 and 0.33 s after the dial of the further gateway, and under 0.7 s after the return, with no report from that gateway. Reading the code gave three more cases:

| Case | Why the gateway was left out |
| --- | --- |
| The standby hears the connector, and recovers later than the primary | It got 2 s only if the first report had an ended timeout. After an outage, the report of the silence's start arrives first, and that of its end at once |
| The dial begins in the outage | Its retransmissions have backed off by the return. After 30 s it has failed, and was not repeated |
| No outage, and a lost packet | A dial takes two round trips and the query a third, so there was no slack at an RTT of 120 ms or more |

**Fix.** The inquiry measures how late its own news is, and leaves no gateway out of a verdict for twice that time, at most 2 s. News is late if no gateway has answered a query for over two round trips,
if a timeout ends earlier than the previous report had said, or if the first report of a fault has an ended timeout. A dial that has spanned an outage of 1 s starts again. A further gateway that has completed its handshake gets 2 s to answer.

| Not built | Reason |
| --- | --- |
| Always wait 2 s for the further gateway | It would slow every failover in which that gateway has failed too |
| Take the outage from the connections' stalls | Beside a satellite link a stall begins only after seconds, and in one trace the first report came on a new connection |

**Cost.** The wait ends with the last answer, so it shows only if a gateway has failed as well as the connector, and the news was late. The reset then comes up to 2 s later.
With `failover_timeout_ms = 300`, every first report has an ended timeout. New connections are diverted as before, and a connector that is known to have ended causes no wait.

The time until the reset when a connector and four of eight gateways stop, on two modems with 1% loss, in 4 to 8 runs each:

| `failover_timeout_ms` | Stopped | Before, s | After, s |
| --- | --- | --- | --- |
| 2,000 | The primary | 2.02 to 2.17 | 2.04 to 2.14 |
| 2,000 | The primary and the standby | 2.04 to 2.35 | 2.08 to 2.40 |
| 600 | The primary | 0.65 to 0.91 | 0.61 to 1.04 |
| 600 | The primary and the standby | 0.66 to 0.68 | 0.66 to 0.73 |

**A regression.** An independent check of this fix, by a model, found that each outage began the wait again. On a link that was down for 1.2 s of every 2.4 s, the reset took 24 s instead of 2.8 s.
All waits now end 2 s after the first has begun, until a gateway hears the connector again, so a second outage in one fault gets none. `repeated_outages_delay_a_verdict_only_by_the_longest_recovery` shows that.

**What remains.** A gateway that stays unreachable for 2 s after the return is still left out. So is a further gateway whose handshake is not complete within three round trips of a timely inquiry.
`feed_with_late_gateway_after_outage` is the expected failure of the first case.

**Tests.** `check_feed_at_cut_during_outage` and `check_feed_at_outage_during_cut` failed in 3 of 3 runs each, and pass in 12 of 12. `a_gateway_that_recovers_late_from_an_outage_prevents_a_verdict`,
`a_further_gateway_that_has_completed_its_handshake_may_answer_late` and `an_outage_delays_a_verdict_only_beside_a_crashed_gateway_and_no_diversion` run 2,000 schedules each.
