# A receipt after `tar` had failed in an unfinished upload

**Found by** a model, while it read the code for causes of one failure of `a_copy_gives_no_receipt_while_its_restore_is_interrupted`. That test's store has no unfinished upload, and its failure has [another explanation](consumer-taken-for-a-restore.md).

**How it showed.** A restore ended within a file under `.trenza/v1`. The gateway adopted the copy and gave a receipt, and the repeated restore replaced that file.

**Cause.** A failing `tar` sets the mtimes of its directories, so only its last file shows the failure. The search for that file ended at depth 2.

**Fix.** A recent file in the work directory counts as unfinished if its mtime is not restored, and its directory's was restored after its last write.

**Cost.** One listing of the work directory in each search.

**Test.** `a_copy_gives_no_receipt_after_tar_has_failed_in_an_unfinished_upload`.
