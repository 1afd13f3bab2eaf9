# An adopted copy was not synced

**Found by** an independent check of uploads, by a model.

**How it showed.** After the manual's move (`cp -a`, `trenza store adopt`, deletion of the original) and a power loss 10 s later, 20 of 20 files with receipts were empty. The gateway accepted that store.

**Cause.** `adopt` synced only the ID file and the directories above it. `cp`, `tar` and `rsync` sync nothing.

**Fix.** `adopt` and `init` call `syncfs` before they write the ID, and fail if it does. The kernel does not pass that call to a FUSE server, so there each file is synced too. The marks on mount points were not synced either, and are now.

An `fsync` of each file on every file system was rejected: it costs one flush of the disk for each of millions of files. No call on an NFS client flushes what another host has written, so the manual asks for `sync` there.

**Cost.** The command waits for all dirty pages of that file system.

**Test.** `the_files_of_a_copy_survive_a_power_loss_after_adopt_or_init`, `a_copy_whose_sync_fails_is_not_adopted`.
