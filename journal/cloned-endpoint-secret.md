# Vehicles from one disk image reset each other's connections

**Found by** independent checks of the core and of the operator's tools, by models.

**Symptom.** When a NAT swapped the ports of two vehicles with the same `endpoint-secret`, each answered the other's packets with a valid stateless reset.

**Fix.** A client's reset tokens also depend on its certificate's name at the start. Recording the owner beside the secret would not help the copies that exist already. The key of the connection IDs is unchanged,
because the lab reads them, and an ID gives no authority.

**Cost.** The first start after the upgrade cannot reset the previous process's connections statelessly; its start notice ends them.

**Copies that share the name too** still reset each other. Each connection ID holds a serial number, which a process counts from a random start. A client now records that start in its state directory, and sends a reset only for
the first 4 million connections of itself and of its 15 predecessors. A clone's are in no such range. Binding the tokens to the file's inode or to `/etc/machine-id` would miss an image of the whole disk.
The record is not synced, because the start notice ends the connections without it. A copy of a running agent's directory knows that one process, until it restarts.

**Test.** `vehicles_with_one_secret_have_different_reset_tokens`.
An independent check, by a model, finds the changed test as strict as before. Its assertion on the tokens is the same, all three clients must still answer, and a reset for the clone's ID would be shorter than its packet, and fail.
