# `lost+found` counted as a failed file

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With a spool on its own ext4 disk, the documented alert on `trenza_spool_failed_files` fired for good.

**Cause.** Every subdirectory counts as a file that cannot be uploaded.

**Fix.** The spool skips `lost+found`, unless it is a regular file.

**Test.** `lost_and_found_is_no_failed_file`.
