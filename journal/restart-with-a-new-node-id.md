# A gateway with a new `node_id` did not reset its old connections

**Found by** an independent check, by a model: the reset came only after a new handshake had shown the restart.

**Cause.** Only a connection ID that decrypts to the node's own `node_id` got a stateless reset.

**Fix.** The state directory records the `node_id`. A start with another one also resets the previous one's IDs, for one idle timeout.
Answering every ID was rejected: a node with a copied secret would then reveal the original's reset tokens for good (RFC 9000 section 21.11).

**Cost.** A node that starts on a copy of a live node's state directory, against the manual, does reveal them for that time after its first start. A change of `node_id` together with the upgrade to this release is not noticed.

**Tests.** `a_node_with_a_new_node_id_resets_only_the_connections_of_its_previous_one`, `previous_node_id_is_returned_once`.
