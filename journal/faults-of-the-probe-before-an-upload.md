# Faults of the probe before an upload

**Found by** an independent check of [the probe on overlayfs](unfinished-mapped-file-took-its-name.md), by a model. No data was lost.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file that grew during an outage was delivered again when a reader closed it | The first attempt's second link knew only that attempt's receipt | All attempts for an inode share the hash of its last receipt | `a_file_that_grew_beside_a_reader_is_not_saved_again_at_its_close` |
| A producer's rename left a dangling link, and the file was saved under its earlier name | The rename took the probe's symbolic link | The probe finds that link in the spool, and exchanges the file for it there | `a_file_that_is_renamed_during_its_probe_is_saved_under_its_new_name` |

## A deletion beside a reader

A file that a producer deleted or replaced beside a reader returned to the spool, because the second link was restored whenever its content had no receipt. That link only has to undo the agent's own removal.
The attempts for an inode now also share the number of removals that have begun and not failed. If that is zero once the former entry is released, the link is deleted: nothing can write through that entry any more, so a later removal hashes every write.
A file whose upload the agent delayed for a mapping still returns if the link is its last. The second link now stays until the removal has ended.
`a_file_that_is_deleted_beside_a_reader_before_its_receipt_stays_deleted` appends to the file first: after a deletion alone, the active upload gets its receipt.

**Still open.** The count does not survive the agent, so a start restores the link. A durable record would cost a sync for each removal, and its loss would lose a write, whereas this fault only sends a file too many.
`a_file_that_is_deleted_beside_a_reader_stays_deleted_after_a_restart` is the expected failure.

An independent check, by a model, showed that a file also returns without a restart, if a hidden reader had it mapped. The agent takes that reader for a writer, whose file must be saved even if a later one has replaced it.
An unchanged mtime proves nothing, since a write through a mapping need not change it. **Untried:** compare hashes from the deletion and the release, which would drop a writer's file that was finished before its replacement.
`a_file_that_is_deleted_beside_a_hidden_read_only_mapping_stays_deleted` is the expected failure.

## A move out of the spool

The probe searched only the spool for its symbolic link, so a move elsewhere left that link dangling. It now holds the link open with `O_PATH`, and `/proc/self/fd` names its present place.
The agent opens that directory, checks the link's target there, and exchanges the file for it. A producer can thus direct the exchange only to a directory that it can write itself.
This costs one `open` for each file on overlayfs. The test is `a_file_that_is_moved_out_of_the_spool_during_its_probe_stays_readable`.

At first this replaced the search. An independent check, by a model, then renamed a file with `link` and `unlink`, which left the descriptor on a deleted entry, and the new name dangling.
The search is now the fallback, and is repeated while the symbolic link has another name. The tests are `a_file_that_is_linked_and_unlinked_during_its_probe_is_saved_under_its_new_name`
and `a_file_that_is_linked_during_its_probe_is_saved_under_both_names`.

**Still open.** A move to another file system copies the link and deletes it, and nothing says where the copy is. The agent may also be unable to write the new directory. It then uploads the file.
Any placeholder has such a fault: Linux does not exchange two links of one inode, an absent name looks like a receipt, and a copy would take a producer's writes.
`a_file_that_is_moved_to_another_file_system_during_its_probe_stays_readable` is the expected failure.

## An unstable test

`a_file_keeps_its_name_during_the_probe_and_after_a_crash_in_it` timed out in 7 of 15 runs on a loaded host. Despite `--seccomp-bpf`, strace stopped the agent throughout its searches of the host's mappings:
it had about 39,000 voluntary context switches before the probe, which began after 19 s beside 30 busy loops on 3 cores. The set-up's file, if the killed agent had not finished its removal, also took delayed links first.
The traced agent now has its own PID namespace, and the set-up waits for that removal. The delay, the timeout and the assertions are the same.
The test then repeated any restart that failed, which could hide a fault of the recovery. It now waits for the killed agent's lock, and starts the agent once.
