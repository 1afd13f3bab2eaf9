# A connector on a copied state directory reset the original's connections

**Found by** an independent check of the operator's tools, by a model. A relay duplicated a gateway's packets to the copy for 0.2 s. Its answers were valid stateless resets, and ended a plain stream.

**Cause.** Every connector had `node_id` 0, so the copy took the original's connection IDs for its own (RFC 9000 section 21.11).

**Fix.** `connector-node` holds a `node_id`, with that file's inode and birth time and the `listen` address. If one of the three differs, the connector chooses another `node_id` at random.
A restart or a reboot changes none of them. A directory without the file keeps 0, so an upgrade after a crash still resets the old connections.

| Considered | Result |
| --- | --- |
| Only the serial numbers in [`server-process`](restart-with-a-new-node-id.md) | That record ends with the boot, so a rebooted connector would reset nothing |
| The device number, host name or machine ID | A reboot or a new container can change each |

**Cost.** One synced write at the first start. After a crash, a connector whose directory was then restored or moved to another file system sends no stateless resets, so gateways learn of the restart from a new handshake.

**Still open.** A copy that was made before the upgrade, and a disk image with the same `listen`, such as a wildcard address, cannot be told from the original after a reboot:
`known_issue_a_copy_of_an_earlier_releases_directory_gets_another_node_id`.

**Tests.** `a_rebooted_connector_resets_old_connections_and_a_copy_resets_none`, and `a_restart_keeps_the_node_id_and_a_copy_gets_another`.

**Tried and not kept: a random `node_id` for a directory without the file.** It separates the copies from before the upgrade. But a copy's first start has the inputs of the original's, so a connector that is killed for its upgrade would reset nothing either.
With two gateways, a killed connector that returned with another `node_id` had its clients reset after 4.08 to 4.09 s, against at most 0.04 s with the same one (three runs each). That would delay every feed after an ordinary fault.
The open bug needs a copied secret and someone who reads the backend's packets, and a new `endpoint-secret` ends it.

An independent check of the store fixes, by a model, showed that this does not rule out a fix. A connector could take a random `node_id`, and also reset for node 0 during one idle timeout after that first start, as `set_previous_node_id` allows. That would bound the exposure without the delay. It was not tried.

## The record is gone

The first table's objection was wrong. A rebooted connector has nothing to reset, because gateways give up its connections after 5 s. The `node_id` is therefore now a hash of the boot ID
and the state directory's device and inode. A restart keeps all three. A copy, of whatever age, has another inode, and a cloned disk another boot ID. Nothing is written, and `connector-node` is ignored.
At the upgrade, `server-process` names the predecessor's `node_id`.

A configured `node_id` was considered. A clone copies the configuration too, and the default would stay unsafe.

**Cost.** A host that reboots in under 5 s, or a state directory that is replaced during a restart, delays the vehicles' resets to that timeout. One pair of copies in 65,536 has equal IDs.

**Tests.** `a_copy_of_an_earlier_releases_directory_gets_another_node_id`, `a_restart_keeps_the_node_id_and_a_cloned_disk_gets_another`, `a_restarted_connector_resets_old_connections_and_a_copy_resets_none`.
