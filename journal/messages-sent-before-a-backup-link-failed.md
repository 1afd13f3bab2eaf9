# Messages left in an outage until the idle backup link had failed

**Found by** an independent check of clients' records, by a model. Release 0.5 does the same.

**How it showed.** With an idle satellite link, an outage of 6 s let messages pass others that were written up to 2.4 s earlier. They were lost if their node crashed later in the outage.

**Cause.** A forward held new messages only once every link had failed, which takes the satellite 2.6 s. Until then they got streams without tickets, and counted as possibly seen.

| Option | Result |
| --- | --- |
| Give a ticket while an earlier message is unacknowledged | Not built. The first ones have none, and all stay in doubt |
| Wait while an earlier message is unacknowledged | Not built. A service that does not read one connection would block all |
| **A possible message waits while the link that was heard last, of the primary and the standby, has failed** | Chosen. No inversion in three runs. A gateway's crash does not delay it, since the standby answers |

The first version sent the messages at the primary's first answer. They then went to a connector that had ended, and were reopened out of order, so the wait counted as a stall.
An independent check, by a model, found that a direct alarm then took 3.1 s at a plain failover to satellite, instead of 0.5. For a direct service the wait is now a stall only if a failed link answers first, and that alarm takes 0.6 s.
With that rule for connectors too, another check lost eight messages when the idle link returned before its failure, so a connector is always confirmed.

**Cost.** A message that is written in the round trip after a link's failure waits for the next link's first answer. Open local clients do not.

**Tests.** `a_message_keeps_the_bound_at_a_failover_to_an_idle_backup_link`, `messages_early_in_an_outage_outlast_a_crash_in_order_beside_an_idle_backup_link`.
