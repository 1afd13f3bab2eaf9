# Three false verdicts when one address of a node failed

**Found by** an independent check of the core, by a model. In each case a direct feed was reset after about 3 s, or stalled, although a link reached its node at another address.

| Case | Cause | Fix | Test |
| --- | --- | --- | --- |
| The feed had stayed on a former primary | Only the primary's links were checked and moved | So are those of every gateway in use, also if the link fails after the handshake | `link_to_a_former_primary_changes_to_the_node_s_other_address`, `backup_link_to_a_former_primary_finds_the_node_s_other_address` |
| Only a backup had the other family | The check before a verdict skipped backups | It includes one that has not answered. An answered check on any relevant link doubles the timeout, and a suspect backup changes its address if no link is healthy | `backup_link_changes_to_the_node_s_other_address_before_a_verdict` |
| Racing dials had connected to both addresses | An address with connections was never checked | A known address of the same node is, as soon as it answers beside the silent one. If both links later fail at one address, the moved one returns to its own, so that both are probed | `connections_to_both_addresses_of_a_node_survive_the_failure_of_either` |

On the programs, the gaps are now 0.8, 1.3 and 0.7 s, without a reset.

**Tried.** Waiting for the backup's failure. With an RTT of 650 ms, the verdict came first.

**Cost.** When a gateway in use falls silent, a backup link carries one handshake for each of its other addresses.
