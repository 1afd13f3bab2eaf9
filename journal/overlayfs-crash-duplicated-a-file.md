# A crash on overlayfs duplicated a file

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After 9 of 25 aimed kills, a file was saved again under a random name.

**Cause.** A kill between the link and the unlink in `ReferenceWatch::create` left two entries, and both were restored.

**Fix.** An entry whose inode already has that name in the spool is removed. 0 of 25 kills leave a duplicate.

**Cost.** None.

**Tests.** `a_file_that_a_crash_left_with_two_links_is_saved_once`.
