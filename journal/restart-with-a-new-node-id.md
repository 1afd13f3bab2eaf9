# A gateway with a new `node_id` does not reset its old connections

**Found by** an independent check, by a model: the reset comes only after a new handshake has shown the restart. This is open.

**Cause.** Only a connection ID that decrypts to the node's own `node_id` gets a stateless reset.

**Tried.** Commit de930ff recorded the `node_id` in the state directory, and also reset the previous one's IDs for one idle timeout.

**Why that was undone.** A second check, by a model, started a gateway with its own `node_id` on a copy of a live gateway's state directory. It answered copies of a vehicle's packets with the original's
reset tokens (RFC 9000 section 21.11). Sent from the original's address by a relay without keys, these reset the live feed in two of two runs. With an empty state directory, there was no answer.
The state directory cannot tell a copy from a restart, and a late reset is the smaller fault.

**Test.** `restart_with_new_node_id`, which is expected to fail.
