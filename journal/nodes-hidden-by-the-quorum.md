# The quorum for addresses hid real nodes

**Found by** an independent check of the operator's tools, by a model. Each case needs over ten vehicles, no `peers`, and an address that only one vehicle lists.

| How it showed | Cause |
| --- | --- |
| After a joint restart of two nodes, 12 vehicles summed to 12 `healthy` and 12 `stalled` | Both loaded a quorum from `fleet.json`, and had forgotten which address had answered |
| Beside a stopped node, a new node's vehicle was `unknown` and counted twice | Pollers were only counted, and the stopped node's old answer stood for the new one |
| A node did not list a node that polled it, nor that node's vehicle | The poller's addresses were used only by a node that had none, and lacked the poller's own |
| A node's restart caused 3 packets to an address of one vehicle's choice | The dead process's connection still counted as a poller |

**Fix.** The [quorum](dials-to-an-address-from-one-vehicle.md) now applies only to unproven addresses.

- An address at which a node has answered needs none, and is saved in `nodes.json`. `fleet.json` is unchanged, so a rollback ignores the new file.
- A poll carries its sender's instance and its unconfirmed addresses. Those are dialled once a process that has never answered has polled for 4 s. A restarted node answers at its known address before that.
- Commit 6fe6360 sends no instance, so its pollers are compared with the number of nodes that answer now. It saves no address, so another node's vehicles without any saved address start the search too.

**Rejected.** Matching the poller's source address fails behind a NAT and on a host with several addresses. A `node_id` in place of the instance would hide a node that has moved.

**Cost.** A node that only one vehicle lists is found 4 s later, once.

**Still open.** A node that is only one vehicle's standby has never answered and polls nobody, so no proof distinguishes its address from a false one. Both expected failures of the quorum stay.
A search dials every unconfirmed address, including a false one.

**Tests.** Three in `fleet::discovery`, which fail without the fix. `fleet::released_peers` replays recorded messages of commit 6fe6360.

## Two leads of the same check

- **`healthy` 6 s after a revocation** did not repeat. In four runs (the vehicle's or the gateways' certificate, a released or a new agent), both nodes showed `unknown` within 2.9 s.
- **A sum of 3 for 2 vehicles** repeats, also on commit 6fe6360: for 0.8 s after a change of node, both nodes counted the vehicle. The old node learns of the move only at its next poll.
  Nodes are scraped at different moments, so even an agreed handover would leave a window. No fix was tried. `known_issue_a_vehicle_that_changes_its_node_is_counted_once` is the expected failure.

## The search ended at the first node

**Found by** an independent check of the fix, by a model. Eleven vehicles listed one of three nodes each, and one listed all. After a joint upgrade from 6fe6360, two nodes showed each other's live vehicles as `stalled`.

**Cause.** A node searched only while it had no saved address, so the first answer dropped the other candidates.

**Fix.** It searches while the voting vehicles belong to more other nodes than it has addresses. Addresses at which the same process has answered count once.

**Rejected.** A node ID beside each saved address is more exact, but changes the format of `nodes.json`.

**Cost.** A node also searches, and so dials unconfirmed addresses, if it has vehicles of a stopped node that never answered it, or of a node's former ID. That ends when they report elsewhere, or after 10 minutes.

**Test.** `the_search_after_an_upgrade_continues_until_every_node_is_found`, which fails without the fix.
