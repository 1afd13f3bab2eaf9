# An overwritten file with a record of release 0.4 kept its name

**Found by** an independent check of the recorded limits, by a model.

**How it showed.** Release 0.4 recorded a file and was stopped for the upgrade. The producer overwrote half of it, and the disk lost power before the new mtime was written. The file was saved under its name.

**Cause.** Such a record has no checksum, and outlasted every power cycle.

**Fix, in part.** It no longer outlasts a new mount of the disk within one boot, which no upgrade needs.

**What stays open.** After a reboot, the disk and the log are bit for bit those of a producer that had written this content in the first place, followed by the reboot that ends a firmware upgrade. No process that computes checksums has ever seen the file, and neither log nor kernel says whether the shutdown was clean.
A rule that marks this file therefore marks every waiting file of such an upgrade, and fails `spool_and_store_of_version_1_are_resumed`. The window ends at the first start or `sync-spool` of release 0.5 or later.

**Cost.** Waiting files are marked if their disk is mounted again between the stop of release 0.4 and that start.

**Test.** `a_file_that_release_0_4_recorded_is_marked_after_a_power_loss_of_its_disk`, and its `known_issue_` form for the host.
