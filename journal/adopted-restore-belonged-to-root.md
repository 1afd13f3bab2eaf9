# `store adopt` accepted a restore that the gateway could not write to

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After `cp -r` as root, `trenza store adopt` succeeded, and uploads then failed.

**Cause.** The command gave the gateway's user only the root, `.trenza/` and the ID file.

**A fix that was undone.** The command changed the owner of root's directories in the store, and of their files. An independent check, by a model, found that a wrong `upload_store` then gave the gateway's user
unrelated private files of root, silently. That is worse than a visible failure.

**Fix.** Before it changes anything, `adopt` as root looks for a generation or an unfinished upload that only root may write to. It refuses, names that entry, and prints the `chown` command with the directory's real path, so that the operator sees what is given away.
That command skips files with a second link, which may be outside the store; an independent check, by a model, noticed that a plain `chown -R` would not.
Without generations it looks at the top-level directories instead. With them it does not, because a directory of root may be a consumer's.

A gateway also asks access(2) about `.trenza/v1` at each probe. Before, it reported such a store as available until an upload had failed, and again after each successful test write.

**Cost.** `adopt` reads the entries of the unfinished uploads. It judges by owner and mode, so on a mount that ignores both, run it as the gateway's user.

**Tests.** `adopt_refuses_a_restore_that_belongs_to_root_until_its_remedy_has_run` replaces an expected failure that demanded the undone change of owners. It runs the printed command, and then requires that only such a link belongs to root.
Also `adopt_accepts_and_keeps_a_directory_of_root_in_a_store_of_the_gateways_user` and `an_idle_store_without_write_permission_is_unavailable_until_its_repair`.
