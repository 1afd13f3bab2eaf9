# A saved file was marked after a remount

**Found by** an independent check of uploads, by a model.

**How it showed.** On overlayfs, a reader held two saved versions of one name. After a clean stop and a new mount, the first was stored again as possibly truncated.

**Cause.** The log has one valid record for each name, so the second version withdrew the record of the first, which still waited in `.trenza-removing`.

**Fix.** A withdrawn record still covers an unchanged file that is only in that directory, and a rewrite of the log keeps it. Trusting every file there was rejected: a mapping can have changed one. The log's format is the same.

**Cost.** One more listing of that directory at each rewrite.

**Tests.** `a_start_after_a_power_loss_marks_only_the_unlogged_file_of_the_probe_directories`. `a_file_in_a_probe_directory_is_uploaded_in_a_new_power_cycle_without_a_log` restores a set-up that an earlier test had lost.
