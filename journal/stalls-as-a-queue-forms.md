# Stalls as a gateway's queue forms

**Found by** the lab's `nat_reboot_at_packet_limit`.

**How it showed.** Once [the overload ended with its cause](overload-that-feeds-itself.md), 44 to 115 flows still stalled on six seeds, against 0 to 3 on 6558d14.

**Cause.** In the second before most vehicles had a report, they sent twice their usual packets. Suspect links probed every 30 ms. Streams hedged to a standby that had not reported yet, because it was idle.
Those hedges were copied on a second link. Gateways repeated challenges whose responses were in their own queue.

**Fix.**

- A suspect or unproven link is probed at most every 100 ms, and one to a standby every 500 ms behind a severe queue.
- One gateway's reports count for the vehicle's other gateways, up to the first severe one. Rebalancing looks only at a gateway's own reports.
- Behind a severe queue, data for a standby gets no second copy.
- A gateway adds its queue to the spacing of its challenges.

## Tried

| Variant | Stalls | Seeds | Decision |
| --- | --- | --- | --- |
| **The fix** | 0 to 11 | 12 | |
| 100 ms between the probes of healthy and failed links too | 0 to 8 | 12 | Rejected: a returning link was used later, a lossy modem woke the backup more often, and a change of a gateway's address ended in a false verdict |
| That, and no copies to the primary behind 200 ms of queue | 0 to 4 | 12 | Rejected: feeds stalled in `node_added_beside_a_full_one` on 7 of 12 seeds, against 1 |
| That, a later suspicion of a standby's links, no verification probes after a rebinding, slower probes by gateways and longer-lived reports | 0 to 2 | 6 | Not worth their effects without an overload |
| The same, with each report counting only for its gateway | 6 to 39 | 6 | The presumed queue matters most |

**Cost.** For 5 s after its primary first reports a severe queue, a feed treats a free standby as overloaded, and so leaves a crashed gateway after about 0.6 s instead of 0.2 s. A suspect link can be cleared up to 70 ms later.

The 100 ms between a suspect link's probes was suspected when 8 of 10,000 random schedules failed, against 4 on 6fe6360. On the 30,000 seeds from 784000000, 21 fail with it, 23 without it and 22 on 6fe6360, so it stays.

**Left.** Most seeds still have a few stalls. Full-size `nat_reboot --tun` collapsed in three of three runs with every variant above together, and with standby dials deferred during reports. That was on a slower
machine, on which 6558d14 collapsed in three of three too, so it decides nothing.

**Tests.** `overload_stalls_under_two_percent_of_the_flows` (55 stalls without the fix), `probes_are_spaced_before_any_report_and_more_for_a_standby`, `only_copies_to_a_standby_yield_to_a_severe_queue` and `presumed_queue_delays_hedges_and_is_no_report`.
