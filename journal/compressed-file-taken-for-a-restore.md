# A compressed file was taken for a restore

**Found by** an independent check of the store fixes, by a model. A consumer ran `gzip` on a saved file and deleted the empty directories, and every upload was then refused. So was a new store that held a complete `cp -a` of earlier files.

**Cause.** The [rule for a restore without markers](receipt-during-a-restore.md). Markers are empty directories, and `gzip` gives its output an mtime from before its birth. A new `.trenza` without markers counted as unfinished.

**Fix.** That rule needs a restored directory, and is skipped by a process that has a generation on the mount, since gateways are stopped for a restore. A `.trenza` counts as unfinished only if it has markers.
A revert would have lost a confirmed file after a failed `tar` again.

**Cost.** As in 6fe6360, a restore that fails before the markers is missed by a gateway that was left running, and after a `tar` that was killed in its first directory
(`the_emptied_store_gives_no_receipt_after_tar_was_killed_in_its_first_directory`).

**Still open.** A gateway that starts without markers, within an hour after a consumer has copied a directory within the store, can wait for the rest of that hour
(`a_gateway_starts_after_a_consumer_has_copied_a_directory_and_deleted_the_markers`).

**Tests.** `a_consumer_may_compress_a_file_and_delete_the_markers`, `a_consumer_may_copy_a_directory_and_delete_the_markers` and `a_new_store_is_accepted_with_copies_of_earlier_files`.

## That fix missed a killed `tar`, and still refused a moved store

**Found by** an independent check of the fix, by a model.

A `tar` was killed in `.trenza/v1`, before the markers, and its rerun replaced a saved file. A `.trenza` without markers now also counts as unfinished if `v1` has no restored mtime. A new store has no `v1`.
Test: `the_emptied_store_gives_no_receipt_after_tar_was_killed_in_an_unfinished_upload`.

After a move with `cp -a`, the deletion of empty directories and a restart, an idle vehicle's directory looked like a restore, and uploads were refused. A gateway now counts only directories that were born after its last generation.
Test: `a_gateway_restarts_after_a_move_and_the_deletion_of_the_markers`.

**Cost.** A gateway without a record has no generation. In the hour after a move, it can wait in a store without markers until another gateway adds one.

An independent check, by a model, confirmed a cost of the rule on `.trenza/v1`: a consumer that deletes the markers of a complete restore renews that mtime, so uploads wait for an hour or for the logged `touch`.
`a_complete_restore_is_accepted_after_the_deletion_of_its_markers` is the expected failure. The rule stays, because it prevents the loss of a confirmed file.
