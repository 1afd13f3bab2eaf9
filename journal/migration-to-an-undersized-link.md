# A connection without a path ID never moved to an undersized link

**Found by** a model, in the code, while [fixing new undersized links](restart-of-an-undersized-interface.md). After eight restarts of an only interface with an MTU of 1,200 in one outage, a feed did not resume within 100 s.

**Cause.** Without a path ID, a path migrates. Its reachability probes and its challenges always had 1,200 bytes.

**Fix.** While a class of the link has no validated working link, an echo request of 22 bytes follows each probe to our gateway, and its reply counts as an answer. The challenges drop their padding
after two echo replies without an answer to a probe, or once they have gone unanswered for 700 ms on a link that answers. The second rule is for an undersized downlink, which passes Version Negotiation.

Seconds from the outage's end until all feeds resume, in virtual time, with 8 to 30 restarts:

| RTT, ms | Bound | Full size | Undersized uplink | Only the downlink |
| --- | --- | --- | --- | --- |
| 30 (1 or 8 connections) | 1.09 | 0.15 to 0.45 | 0.55 to 0.95 | 0.55 to 1.65 |
| 200 (3) | 1.6 | 0.55 to 1.05 | 1.0 to 1.45 | 1.0 to 1.85 |
| 650 (3) | 2.95 | 1.55 to 2.6 | 2.9 to 3.2 | 2.65 to 3.9 |

**Not chosen.** Dropping the padding after one echo reply. One lost probe would then mark a full-size link as undersized.

**Cost.** 50 bytes with each probe of 1,228.

**Tests.** `connection_without_a_path_id_moves_to_an_undersized_link`, which was an expected failure, and `connections_without_a_path_id_move_whichever_direction_is_undersized`.

**Open.** The cases past the bound, and one connection at 200 ms: `known_issue_migration_to_an_undersized_link_is_within_the_bound`.

With this fix and that to [the streams' turns](new-streams-behind-busy-ones.md), 6 of 10,000 random schedules from seed 803000000 fail, against 6 before them and 9 on 6fe6360.
