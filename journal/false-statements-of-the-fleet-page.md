# False statements of the fleet page

**Found by** an independent check of the page in Chromium, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| In the getting-started guide, other nodes did not list the vehicle | They polled the emulator, which answers only the vehicle's links | The guide sets `peers` | `manual` |
| With its node dead, the page kept "✓ this node" and "0 s ago", and the banner could be off screen | It only dimmed the rows | It shows only the banner | `old_figures_are_dated_or_hidden` |
| "Stalls: 0" after an agent's restart | The count is the process's | The page says since when it counts | The same |
| A dead backup link had a plain tick for 27 s | It is probed every 25 s | The time of its last answer | The same |
| A huge `?page=` read "does not answer" | The index overflowed | It is clamped | The same |
| A revoked vehicle had "no coverage" and a valid certificate | Rows ignored refusals | A refusal of its name since its last packet is the reason | `a_revoked_vehicle_is_listed_with_its_refusal` |
| A false cause or an old age after an outage; a link that may not carry the feed was blamed | The maximum of 3 s outlived the recovery, and every delay had one of two causes | Late samples end at the recovery; a cause needs a working connection and a recent report | `a_feed_without_a_downlink_is_late_until_it_has_recovered`, `a_link_that_may_not_carry_the_feed_is_not_blamed_and_carries_the_reports` |
| "Late for" restarted on another node | Each node timed the state itself | The table keeps the start, and a stall gives its own | `a_change_of_node_does_not_restart_the_duration_of_a_state` |

Saving the stalls on the vehicle was not chosen: it needs a trusted clock, and a write at each stall.

`a_feed_without_a_downlink_is_late_until_it_has_recovered` failed in 1 of 7 runs under load. It could take a report from between the delivery and the arrival of its confirmation, whose age is rightly old.
It now waits 2 s for the confirmation, and then also checks the status of the agent, where a maximum of 3 s would still show.
