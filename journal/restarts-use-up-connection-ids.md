# Restarts of an only interface use up its connection IDs

**Open.** The test is `known_issue_the_only_interface_may_restart_at_random_on_a_lossy_link`.

**Causes.** An ID is replaced only in the round trip after the migration's validation. A multipath server issues four IDs for a path, even one that migrates. And
`Peer::permit_challenge` appears to keep its backoff across a restart: in traces, many attempts take an ID, but no challenge reaches the server.

| Tried, cumulatively | Late seeds of 100 |
| --- | --- |
| Retirements in the challenge, and new IDs in its response | 40 |
| 13 IDs from the first challenge of a migration on | 21 |
| Also for a path that opens with one of the last three path IDs | 8 |

Validation packets get no acknowledgment, so such a renewal has to keep the pending retirements below their limit of 32. It is not merged, since it was not checked against random schedules.
