# Unfinished restores were adopted

**Found by** an independent check of the operator's tools, by a model. The emptied store's case came from reading the code for the others.

**How it showed.** A gateway gave a receipt from an incomplete copy, and the restore then replaced that file with the backup's.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `rsync -a` is interrupted | It removes its temporary file, which looked like a consumer's removal | `rsync` sets the root's mtime before those below it, and `tar` and `cp -a` after them; it did so in 255 of 255 trials. For an hour after such a copy, any directory with a recent mtime counts as unfinished |
| `rsync -a` takes over 5 s for an unfinished upload | The search for changes ended at depth 2 | The same rule covers the work directory. Changes there also no longer count as another node's uploads if they restore mtimes |
| `cp -r`, and a gateway without a record | Only restored mtimes showed a copy | So does a store that has a generation but lacks the root's attribute `user.trenza.generation_time` |
| A restore into the emptied store | The recorded directory got no wait. A backup from before a restart was refused for good instead, as a clone's original | A generation that was born after the recorded one has been restored, whereas a clone keeps birth times. The gateway waits for the restore, and then begins a new generation |

**Cost.** An interrupted `rsync` leaves what a complete one and a consumer's removal leave, so both now stop uploads: for an hour after the copy, or until the `touch` that the error names.
The files stay on the vehicles, whereas the other choice loses them. `a_copy_by_rsync_is_adopted_while_a_consumer_removes_files` is the expected failure.

**Tests.** `uploads::directory_store::restores`.

**Why the cost stays.** One copy was made by `rsync -a`, and its last file removed 2 s later. In another, `rsync` got SIGINT after 2 s in that file. Both had the same names, modes and restored mtimes, and one directory with a new mtime,
2.0 and 2.4 s after the root's. A rule that adopts the first adopts the second, and the next `rsync` then replaces a saved file.
That does not show that a refusal is needed: [tagged names](consumer-taken-for-a-restore.md) remain untried.
