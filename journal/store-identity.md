# The store's identity

**Problem.** A gateway accepted any copy of its store that looked finished, by its timestamps, and any emptied store. Eleven expected failures remained: some copies that `tar` had
left unfinished looked complete, some complete ones looked unfinished for an hour, and a stopped gateway returned to the original. Several demanded opposite results for equal inputs.

**Decision.** An operator says which directory is the store. The ID file is bound to its inode and birth time, so no copy is valid before `trenza store adopt`.

| Option | Result |
| --- | --- |
| An ID alone | `tar` copies it |
| Bind it to its own inode only | `cp -al` keeps that inode, so it is bound to the store's directory too |
| The expected ID in the configuration | Each move needs an edit on every node, and the key blocks a rollback. The pin is in the state directory, and peers cover its loss |
| Recreate a deleted ID file in the pinned directory | An emptied store equals one into which `tar` has begun to write, which is the lost-file case. It now needs a command |
| Compare epochs alone between nodes | Two nodes with local stores of their own, as in the packaged configuration, would be rivals at the upgrade. Only stores with a common ancestor conflict, and the markers of earlier releases count as ancestors |
| Generations as empty directories, as before | A consumer's `find -empty -delete` removes them, which had needed rules on timestamps. They are files now, overwritten in place |
| A generation only at each start and mount | A clone taken weeks ago under a running gateway passes. One now [precedes each receipt](snapshot-within-ten-seconds-of-a-receipt.md) |
| Drop the check of `/etc/fstab` | A node without state or peers would use an original below its absent disk. The check stays, but follows `mountinfo` by path: without a mount ID from `statx`, every directory had counted as mounted |

**A wrong guess.** At first a node announced only what it had pinned, and pinned only after its own query. When two nodes started together, the one on the original got an empty answer and gave a receipt,
in the first run of `a_gateway_that_was_stopped_during_a_move_refuses_the_original`. An adopted ID is now announced at once.

**Limits.** A gateway that missed a move and reaches no peer has the same inputs as one whose peers are merely down; refusing would stop uploads at every node failure.
A restore over the store in use destroys files by itself. Both are in docs/limits.md.

## What an independent check, by a model, found

| Fault | Fix | Rejected |
| --- | --- | --- |
| `adopt` on a stopped node only read from its peers. A running one gave 66 receipts from the original in 15 s | The command also sends them the new ID: 0 receipts | Naming the peers, which leaves the receipts |
| A node's own store that had begun as a copy of another's was its rival after the upgrade | Migrated stores are rivals only if they share two markers, as copies of a shared store do. `adopt --separate` serves the other cases | No rivals at epoch 0, which would accept the original after a missed move |
| Without root, `adopt` left a hidden original valid | It marks the mount point in its parent, or fails | A mark in `/var/tmp`, which cleanup jobs delete |
| A new gateway began a store in a mounted root during a restore, and `tar` replaced a saved file | A root with directories needs `.trenza` or a command | Inferring a restore from modes and times, as before |
| A stop within 10 s of a receipt wrote no generation | It now does | One for each receipt, which adds four syncs |

A restore that has reached only `.trenza/v1` has the entries of a store of release 6558d14, and no record. The state directory tells them apart: one that has no `endpoint-secret` at a start gets a marker, and never migrates a store.
Accepting the markers of c840116 would have let a new node join an old cluster without a step, but a restore of such a store has them too.

## S3

An assembly was aborted if the sender left between two checks, and its test passed with either result. There is now one check, before each completion request, and any failure of it keeps the assembly.
The test answers the first completion with 503 after the sender has gone, and counts the assemblies.

Two cases stay. Some request must commit a file, which can change while that request is under way; deleting the object afterwards could destroy a file for which another attempt has a receipt.
And a 200 with an opaque ETag, followed by a 404, is also what a proxy that discards writes answers, so it gets no receipt.
