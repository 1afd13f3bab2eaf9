# `store adopt` accepted a restore that the gateway could not write to

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After `cp -r` as root, `trenza store adopt` succeeded, and uploads then failed.

**Cause.** The command gave the gateway's user only the root, `.trenza/` and the ID file.

**Fix.** It also changes the owner of what root has in `.trenza/`, of the vehicles' directories, and of their files. It follows no link, stays on the file system, and skips files with a second link.

**Cost.** One `lstat` for each file at an adoption.

**Test.** `adopt_gives_the_gateways_user_a_restore_that_belongs_to_root`.
