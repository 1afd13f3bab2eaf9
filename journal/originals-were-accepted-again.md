# Originals were accepted again

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After a store had moved, its original gave receipts. In the last case the real store was refused instead.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| A second gateway had no upload while the copy was mounted | It looked at the store only once an hour | It calls `stat` each second, and verifies the store after any change | `an_idle_gateway_follows_a_move_and_then_refuses_the_original` |
| The original of a clone was emptied | An emptied store is accepted | The root has the time of the last generation as an extended attribute, which emptying keeps | `an_original_that_was_emptied_after_the_move_is_refused` |
| The move happened under 6fe6360 | The original has the earlier marker, as a backup does | The record holds that marker's birth time. An original's is earlier, and a backup's later | `after_an_upgrade_the_original_of_an_earlier_move_is_refused` |
| One start on a read-only snapshot | The record named the snapshot before its generation failed | The generation is written first | `a_read_only_snapshot_does_not_replace_the_store_in_the_record` |

**Other options** for the idle gateway. Refusing a recorded directory with `user.trenza.mount_point` would stop a store over which another disk had once been mounted by mistake, and needs root on each host.
If a gateway marked each directory that it refuses, one node with a wrong mount would stop the whole cluster.

**Cost.** A writable copy that is mounted on the store's path is now adopted without any upload, and the original is then refused.

## A gateway that was stopped throughout

It sees an unchanged store, so the gateway that adopts the copy has to change the original. It looks for the recorded inode among the entries beside the store's path, and renames every generation there to 0.
The existing rule for earlier states then refuses the original, and the documented return to it still works.
The cost is one listing of the parent for each adoption.

Tests: `a_gateway_that_was_stopped_throughout_a_move_refuses_the_original` and `a_gateway_that_was_stopped_throughout_a_move_accepts_the_copy`.

**Still open:** an original that is anywhere else (`a_stopped_gateway_refuses_an_original_that_the_others_could_not_find`). A wider search would find some, but no rule covers an unmounted one. Compare two runs in which gateway B is stopped. In the first, A crashes.
In the second, the disk is unmounted at that instant, A uses a copy and crashes, and the disk returns. B's state and the disk have the same bytes in both, and so has a vehicle that was off. B must give that vehicle a receipt in the first run,
or one node's crash stops all uploads; so it gives one in the second. An open descriptor would keep the original in A's reach, but makes `umount` fail. Asking running peers would narrow the case, and was not built.

## One node's wrong bind mount stopped the others

An independent check of the store fixes, by a model, replaced one node's bind mount of the store by one of a backup. That node found the live store beside its path and reset it, so the other node refused uploads.
A gateway now resets nothing if its path is a symbolic link or was a mount point. An original behind such a path is therefore one that the others cannot find.
Tests: `a_link_to_a_backup_resets_no_generation_in_the_store` and `wrong_bind_mount_on_one_node`.

**Still open,** from the same check: a record of 6fe6360 has generation 0, so the reset tells its gateway nothing (`a_gateway_that_was_stopped_under_release_6fe6360_refuses_the_renamed_original`).
Such a gateway could refuse a directory that is marked as moved. That was not built: 6fe6360 would not remove the mark, so after a rollback and a deliberate return to the original, the next upgrade would stop all uploads.
Comparing the times of the mark and the record might separate the two.

## The link was tested at the wrong time

An independent check of that fix, by a model, replaced the renamed original with a link to its copy. Nothing was reset, so a stopped gateway later accepted the original. Conversely, a copy in place of one node's link reset the live store.
The gateway tested whether the path is a link now. The record's optional `is_symlink` now says whether it was one; without that field, the present state still decides.
Tests: `a_link_in_place_of_the_renamed_original_resets_its_generations` and `a_backup_in_place_of_a_link_resets_no_generation_in_the_store`.
