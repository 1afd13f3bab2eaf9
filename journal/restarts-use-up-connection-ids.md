# Restarts of an only interface use up its connection IDs

The test is `the_only_interface_may_restart_at_random_on_a_lossy_link`: 60 restarts, each within three round trips, at 5% loss.

**Causes.** An ID is replaced only in the round trip after the migration's validation. A multipath server issues four IDs for a path, even one that migrates. And
`Peer::permit_challenge` appears to keep its backoff across a restart: in traces, many attempts take an ID, but no challenge reaches the server.

| Tried, cumulatively | Late seeds of 100 |
| --- | --- |
| Retirements in the challenge, and new IDs in its response | 40 |
| 13 IDs from the first challenge of a migration on | 21 |
| Also for a path that opens with one of the last three path IDs | 8 |

Validation packets get no acknowledgment, so such a renewal has to keep the pending retirements below their limit of 32. It is not merged, since it was not checked against random schedules.

## Spending IDs more slowly

A trace showed that abandonment had left one path with three spares. The next two restarts took one each without delay, and the last ID then waited 5 s.

**Fix.** Each spare fewer than nine requires another 70 ms of a link's uptime, beyond the round trip of its probe. That is at most 490 ms. A link that keeps restarting soon gets no further ID, and one that has
been up for a while gets it at once. A new link's probes are repeated after 200 ms instead of 500 ms, so that the bound also has room for lost ones.

The test had 43 late seeds of 100, and now has none. With 400 seeds:

| RTT | Longest uptime | Late seeds |
| --- | --- | --- |
| 30 ms | 3, 10 and 30 RTTs | 1, 2 and 0 |
| 100 ms | 3 RTTs | 8 |
| 200 ms | 3 RTTs | 59 |
| 650 ms | 3 RTTs | 399 |

Counting only the spares that the remaining paths had lost left 97 in the first case, since abandoned paths take theirs with them.

**Cost.** A connection without a free path ID reaches a link that has just come up as much as 490 ms later. A silent new link gets about three more probes of 1,200 bytes.

**Open** on long links (`known_issue_the_only_interface_may_restart_at_random_on_a_long_link`). Replacing an ID takes over three round trips, and the bound leaves under a second to observe the link.

**Random schedules.** Of the 10,000 from seed 782000000, 11 fail with this change and those to [the backup's standby](idle-backup-beside-a-lossy-modem.md), against 12 on 6fe6360 and 12 before them.
Two of the latter were `false_saved_bytes`, which these changes do not concern, so there is one more stall. Its schedule, 782009501, fails on 4 of 300 seeds before and on 3 after.

The first version took an outage before a link's first answer for the probe's round trip, and so delayed a link that had long been up (`outage_before_the_first_answer_counts_as_uptime`). The counts are of that version.

## Abandonment took the last IDs

**Found by** a model, in a trace of the open case: one connection never resumed. At an RTT of 650 ms, 15 of 600 seeds closed with `NO_VIABLE_PATH`; at 200 and 400 ms, none.

**Cause.** As soon as one path worked, the client abandoned all that had lost their links, and their spares with them. If the working path had no spare left, the next restart found no ID.

**Fix.** Towards our gateway, a path without a link is kept while only such paths have spares. The next NEW_CONNECTION_ID frame for a usable path ends that. All 600 seeds now resume, 99% within 7.4 s.
The median stays at 6.7 s, and the percentiles at 100, 200 and 400 ms are unchanged.

**Cost.** In that state, path IDs are replaced about a round trip later.

**Test.** `abandoned_paths_do_not_take_the_last_connection_ids`.
