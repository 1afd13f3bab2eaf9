# `store adopt` accepted a restore that the gateway could not write to

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After `cp -r` as root, `trenza store adopt` succeeded, and uploads then failed.

**Cause.** The command gave the gateway's user only the root, `.trenza/` and the ID file.

**A fix that was undone.** The command changed the owner of root's directories in the store, and of their files. An independent check, by a model, found that a wrong `upload_store` then gave the gateway's user
unrelated private files of root, silently. That is worse than a visible failure. Refusing such a restore, with the `chown` command in the message, is untried.

**Test.** `known_issue_adopt_gives_the_gateways_user_a_restore_that_belongs_to_root`.
