# A consumer was taken for a restore

**Found by** an independent check of [the fix for restores](receipt-during-a-restore.md), by a model.

**How it showed.** While a consumer removed or renamed a file each second, a gateway refused every upload to a complete copy. So did a new node, if the store had ever been copied or had a `chown -R`.

**Cause.** Any recent ctime counted as a restore's work. A marker's ctime also differs from its mtime after `chown`, and after a copy it does so for good.

**Fix.** The ctime of a vehicle's directory no longer counts as a recent change. A marker counts as restored only if its mtime also differs from its birth time, where the file system has one.
A later marker beside the restored ones shows that a node has adopted the copy, and the others then follow it.

**Cost.** A node without state misses a `cp -a` over the existing store, as one with state does.

**Renames** still delayed the first node, by up to an hour after the last one. `rsync` also ends each file by renaming one with an old mtime, so ignoring all renames would give receipts from a paused restore.
`tar` and `cp -a` set the root's mtime last, and its ctime says when. A rename is now ignored if it follows that time and the file was born before it. The files that `rsync` has yet to rename are born later.
The rename must follow by a second. At first it need not, and `a_copy_gives_no_receipt_while_its_restore_is_interrupted` failed once: a `cp` right after `tar` can create its file in the same tick.

**Still open.** A file that a consumer adds has an mtime that no restore has set, exactly like the last file of a `tar` that has failed. Renames count on a file system without birth times, and after `rsync`.

**Tests.** `a_copy_is_adopted_while_a_consumer_removes_files`, `a_new_node_accepts_a_store_whose_mode_was_changed` and `a_new_node_accepts_a_copy_that_another_has_adopted`.
`a_copy_is_adopted_while_a_consumer_renames_files` covers renames, and `a_copy_is_adopted_while_a_consumer_adds_files` is the expected failure.

**Why added files still count.** The failed `tar` itself can be told apart: its last file is born before the root's mtime is set, and a consumer's after that. In a trial, a paused rerun of `tar` differed too, by newer ctimes under `.trenza`.
But a restore's second step, such as `cp -r` of an incremental backup, only creates and writes files in a complete copy, as the consumer does. A rule that ignores those files gives receipts during that step, and the step replaces the files. Waiting loses none.

An independent check of the store fixes, by a model, agrees that the states are alike, but a refusal does not follow: during that hour a gateway could save under the hash-tagged name. That was not tried. It suspends the promise that a free name is used, and `rsync --delete` would remove a confirmed file.
