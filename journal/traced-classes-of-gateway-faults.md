# Traced classes of stalls after faults of gateways

## Problem

`explore` failed 19 of the 10,000 schedules from seed 1710000000, against a goal of 10. That is too few to tell a gain from chance, since any change of packets moves marginal schedules in both directions.

## Method

A temporary build kept only the schedules with a sequence of gateway faults, and only their feeds. It ran 40,000 seeds in under two minutes, and 33 failed from seed 1821000000. A model read the trace of each, reduced.
To compare changes, that build also had a bound of 80% of the promise's. The committed checker is unchanged.

## Classes and changes

The fourth column counts failures of 30,000 seeds from 1822000000 with that change alone, against 66 without any. Differences under about 10 are noise.

| Cause | Example | Change | Failures | Test in `scenarios/regressions` |
| --- | --- | --- | --- | --- |
| A gateway whose uplink is cut keeps sending, which counted as a rebinding and delayed the dial by a probe timeout | 1821030530 | Only a PATH_CHALLENGE counts | 56 | `uplink_cut_on_a_long_link` |
| After an outage, the standby's answer was too late to count. Another request and a grace period followed | 1710006205 | The endpoint's suspicion and the other gateway's acknowledgments suffice | 54 | `standby_returns_first_after_an_outage` |
| A gateway without its secret got echo requests only after its longest link had failed | 1710008914 | They start on a link that has failed | 62 | `restart_without_secret_beside_a_long_link` |
| A gateway drops all data until it has the client's last flight | 1821010210, by its timing only | That flight is sent twice if data follows it | 63 | Only the unit test `requested_copy_follows_the_last_flight_once` |
| A search's result replaced a working standby on the same gateway | 1820005834 | A standby that still receives stays | Not run | `search_beside_a_working_standby` |
| A feed stayed on the connection to a restarted gateway's predecessor, whose links another connection kept healthy | 1821027424 | It is overdue once its liveness check is | Not run | `feed_on_a_restarted_nodes_predecessor` |
| A lost Initial packet costs a timeout | 1821036176 | A repetition after 100 ms. Not kept | 67 | |
| A dial without an echo used only dead interfaces | 1821037382 | One attempt on each interface. Not kept | 66 | |

The first four together failed 141 of 75,000 further seeds from 1823000000, against 188. With the two that were not kept, echo requests on a backup link and a second attempt on another interface, it was 129.

## Only long links

Those figures are of changes on every link. That build failed three tests of overloaded fleets on their fixed seeds, which was not traced. One of them, `restarted_gateway_gets_its_share_and_goodput_returns_within_45_s`, is marginal:
without any change, three of four other seeds have about as many moves as its failing run. A busy gateway also sends without acknowledging, so the first four changes now apply only with an RTT of over 150 ms, where most failures are.
The 75,000 seeds were not repeated with that limit. It has a cost: without it, `known_issue_streams_continue_within_the_bound_after_overlapping_faults_of_gateways` passed all of its 200 seeds.

## Cost

A failover on a long link sends 0.1 to 1.2 kB more. A stream that compares a silent long route wakes five times a second.

## What remains

No traced failure is excused by [the arithmetic](limits-of-a-failover.md). Most have two faults within one bound, for which the checker allows no further time.

| Class | Example |
| --- | --- |
| A gateway answers after an outage, which ends the search, and fails before the bytes arrive | 1821030520, 1821023463 |
| The standby has restarted without its secret, and only a backup link could tell | 1821031901 |
| A NAT rebinds the link during an unconfirmed handshake | 1821038628 |
| The request to the standby takes a long link beside a short one | 1821011073, 1710006070 |
| A link falls to 250 kbit/s with a deep queue, under an upload or 75 flows. Not traced | 1710001375, 1710005944, 1710006390 |
