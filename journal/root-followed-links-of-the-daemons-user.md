# Root followed links of the daemon's user

**Found by** an independent check of uploads, by a model. Reading every other command for the same mistake found the rest.

**How it showed.** The gateway's user replaced the packaged store with a link to a directory of root. The status advised `trenza store adopt`, and root's command gave that directory to the user.

**Cause.** Root resolved paths in directories that another user owns. The same held for `.trenza` (`--separate` deleted a directory behind it), the record, the temporary name of each state file,
`spool.json`, `connection-serials`, `server-process`, the control socket's mode, the spool's path in `sync-spool`, and the units' generator. The generator also copied a link's target into a drop-in, where a newline could add a command of root.

**Fix.** `trenza_linux::trusted_path` resolves one component at a time, through descriptors. Root follows a link only if root owns it, or if it leads to a directory of its owner. The generator applies the same rule, and refuses a target with a control character or a quote.

| Option | Why not |
| --- | --- |
| `RESOLVE_NO_SYMLINKS` | It needs Linux 5.6, and operators select a store's disk with a link |
| Drop to the gateway's user | The change of owner and the view below a mount need root. With a gateway that runs as root, a consumer's link remains |
| Check the path, and then use it | The user can exchange an entry in between |

**Cost.** One `openat` for each component, for root only. Root refuses another user's link to a directory of a third; `chown -h root` on the link permits it.
A gateway that itself runs as root checks `.trenza/v1` and the vehicle's directory, but then uses them by path.

**Test.** `uploads::directory_store::links`, `the_generator_follows_no_link_of_another_user_to_a_directory_of_root`, `a_link_at_the_temporary_name_is_not_followed`, `trusted_path::tests`.
