# A power loss below a container's overlay

**Found by** an independent check of [the spool's marks](truncated-spool-files-kept-their-names.md), by a model.

**How it showed.** The disk below an overlay lost power without a reboot, and an unlogged file was saved under its own name.

**Cause.** The agent finds an overlay's disk through `upperdir`. Where that path is relative or in another mount namespace, it compared only the boot ID.

**Fix.** An overlay holds its disk mounted, so a new mount of the disk means a new overlay. Two things now show one: another start time of process 1, which is a new container; or another mount ID in the same mount namespace.
The ID of the mount on `/` identifies the namespace. Both IDs are used only since Linux 6.8, which never reuses them.

**Other options.** The mount ID alone changes at each start of a systemd unit, and would mark every open recording on a vehicle with an overlay root. An overlay's device number is reused at once, and its file system ID is persistent.
`/sys/fs` lists every mounted disk, but not which is the overlay's, so the removal of any USB disk would mark files.

**Cost.** A container's restart counts as a new mount, so a file on its overlay that the agent has not logged gets the marked name. `trenza sync-spool` prevents that, as at a shutdown.

**Limit.** An overlay that is mounted again under the same process 1 is missed if the agent also gets a new mount namespace, or Linux is older than 6.8, and `upperdir` is out of reach. The device number, the inode numbers and the ID in `mountinfo` were all the same after such a mount.
`a_truncated_file_is_marked_if_the_overlay_and_the_mount_namespace_are_new` is the expected failure.
These fixes were rejected, because an ordinary restart of the unit must mark nothing:

| Further evidence | Why not |
| --- | --- |
| The mount's ID in the namespace of process 1 | `/proc/1/root` needs the right to trace that process |
| Some disk in `/sys/fs` has gone, and another has come | Replacing any USB disk would mark open recordings at the next restart |
| The overlay's `workdir` | It is in reach in the test, but in practice is as hidden as `upperdir` |
| A page of the log that is still cached | Memory pressure evicts it, and any reader loads it after a new mount |
| A process that keeps the overlay open | systemd kills it with the agent, and it would prevent the unmount |

An independent check, by a model, named two that remain untried, both for the packaged unit alone: an `ExecStartPre=+` that records the host's mount ID, and an inotify descriptor in systemd's descriptor store.

**Tests.** `a_truncated_file_is_marked_if_the_disk_below_the_overlay_is_out_of_reach` and `an_unlogged_file_is_marked_in_a_new_container_but_not_in_a_new_mount_namespace`.
