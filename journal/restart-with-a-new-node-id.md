# A gateway with a new `node_id` did not reset its old connections

**Found by** an independent check, by a model: the reset comes only after a new handshake has shown the restart.

**Cause.** Only a connection ID that decrypts to the node's own `node_id` gets a stateless reset.

**Tried.** Commit de930ff recorded the `node_id` in the state directory, and also reset the previous one's IDs for one idle timeout.

**Why that was undone.** A second check, by a model, started a gateway with its own `node_id` on a copy of a live gateway's state directory. It answered copies of a vehicle's packets with the original's
reset tokens (RFC 9000 section 21.11). Sent from the original's address by a relay without keys, these reset the live feed in two of two runs. With an empty state directory, there was no answer.
The state directory cannot tell a copy from a restart, and a late reset is the smaller fault.

**Fix.** A copy and a restart do differ outside the files' contents. Each server writes its `node_id` and each worker's first serial number to `server-process`, with the boot ID and that file's own device and inode, and keeps the file locked.
A process that gets the lock and finds the same three values knows that the writer has ended. It resets IDs with the writer's `node_id`, and only in the writer's ranges of serial numbers.
The ranges cover a cloned machine that starts once with the original's `node_id` before it gets its own.

**Cost.** One small unsynced write at the start, and after a change of `node_id` a second decryption for each packet without a connection.

**Not covered.** If the change coincides with a reboot, a move of the directory or the upgrade from commit 6fe6360, or after 4 million connections on a worker, the reset still waits for a new handshake.

**Tests.** `crash::node_id`, which replays a captured packet to a copy and to a restart, and `a_node_with_a_new_node_id_resets_only_the_connections_of_its_predecessor`.
They replace the expected failure `restart_with_new_node_id`, which failed in 3 of 3 runs before the fix and in none after it.
`trenza-lab explore --first-seed 31000000 --count 800` had no failure with this fix and that of [confirmed gaps](ready-with-only-gaps-confirmed.md), without them, or at commit 6fe6360.

**A copy on the same host.** The record now also has the writer's `listen`, boot ID, PID namespace and process ID. If the first three match and `kill(pid, 0)` gives ESRCH, the writer has ended, whichever file holds the record.
`new_node_id_in_copied_directory` passes. Without `listen`, a copy of a killed connector at another address sent resets too, which was harmless but needless.
After a reboot or on another host, a copy with a new `node_id` still equals the clone of a live node.
