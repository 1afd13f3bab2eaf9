# Receipts from a bare mount point

Found by independent checks of uploads, operations and packaging, by models; the first case was a documented limit.

The gateway gave receipts from a directory that was not the store, and the spool deleted the files:

| Trigger | Cause | Fix |
| --- | --- | --- |
| A first start while a disk that is not in `/etc/fstab` is unmounted | Any directory was adopted unless something spoke against it | Adoption needs evidence: `.trenza`, the root of a file system, or a new directory on the path to the state directory |
| The store was copied to its own disk, which is later unmounted | The original under the mount point still had the marker | A copy gets a new marker. A record of 6fe6360, whose marker may be in both, is not followed below its unmounted mount point |
| The gateway never saw that disk mounted | `/etc/fstab` was read only at a first start | It is read for uploads too, at most once a second |
| `ReadWritePaths=` on the mount point | systemd binds the path onto itself, which looked like a mount | `mountinfo` shows such a mount, and it is skipped |
| A symbolic link in the `/etc/fstab` entry | Paths were compared unresolved | Entries are resolved, except those that are mounted, which could block |
| The store is replaced by a copy between a link and its receipt | The last check accepted any valid store | It compares the directory's ID |

A replaced disk that stayed in use under the unit is in [units-and-absent-disks.md](units-and-absent-disks.md).

Without state, a bare mount point and a new directory are the same thing, so some first starts must be refused. Refusing only empty
directories was considered, and misses a mount point with a stray file in it. Counting every bind mount as evidence misses a
container's volume whose host directory is a bare mount point. Comparing device numbers refuses real bind mounts.

A marker that does not fit is no error, because a full store must open for its idle
uploads to be deleted. A marker or directory whose sync fails is removed.

The opposite mistake: XFS derives its file system ID from the device number, so a store whose marker was deleted was refused after
renumbering. The file system's UUID, which Linux reports since 6.9, now counts too. The inode and birth time alone were tried first, but
directories that one command creates on two disks can share both. Where the record has no UUID, a random extended attribute of the directory stands in for it
(`a_store_without_its_marker_or_a_uuid_is_recognized_on_a_renumbered_device`).

## Faults of that fix

An independent check, by a model, found these. All but the first were regressions.

| Effect | Cause | Fix |
| --- | --- | --- |
| Receipts from a store that the gateway created, with its mount point, before the disk was mounted | ZFS and mount units create the mount point late, and any path below `/` or another file system's root counted as evidence | The gateway creates only the last directory of the path, and never in `/` |
| After a read-only copy had been at the path, the original was refused | The record named the new marker before it existed | The marker is created first |
| A store that 6fe6360 began was refused after a copy from its disk into the mount point's directory | Its record never got a unique marker | It gets one at the first use. The earlier marker still counts under the earlier rule, so backups stay valid |
| A blocked file system above an unrelated `noauto` entry, or an unreadable `/etc/fstab`, stopped all uploads | Each upload resolved every entry | With a record, entries within other file systems and an unreadable table are skipped. Only a first start follows a link on another file system |

A later check, by a model, found that a copy on a full disk still replaced the original in the record, so that the original and all its new copies were refused.
A marker that did not fit was no error, and ext4 can have room for the marker but for no upload. A copy is now adopted only with 1 MiB and eight inodes free, and only once its marker exists
(`the_original_is_accepted_after_a_copy_on_a_full_disk`). Until then it gives no receipts, and its idle uploads are not deleted. A copy with more space is adopted even if the next file does not fit.

## Cost

A new store in a directory that the operator has made needs `.trenza`; the error says so. A backup from before a migration is refused until
the record is removed. Three cases remain, where the disk is absent at a first start and in no table: the mount point is on the path to the
state directory, so that the state is on the wrong disk too; or it is the store's own path, does not exist yet, and lies where the gateway may create a store;
or it hides an earlier store with its `.trenza` that was never marked as below.

Tests: `uploads::directory_store::identity`.

An independent check, by a model, read the changes to `uploads_leave_a_gateway_that_has_lost_its_store`, the unit tests' `open_store` and the lab's `StoreConsumer::new`. They
create `.trenza`, as an operator now must, and keep the state directory until the test ends; no assertion or workload changed, so the tests are as strict.

## An earlier store under the mount point

After a move to its own disk, the original stays under the mount point, unchanged. A gateway without state, with the disk absent, then sees exactly what it would see had the store never moved. The evidence must therefore be written while the disk is mounted.
A non-recursive bind mount (`open_tree`) reaches the hidden directory, and if that holds a store, its mount point gets `user.trenza.mount_point`. This needs `CAP_SYS_ADMIN`: a gateway that has it does so itself, and the unit runs
`trenza mark-hidden-stores` as root after each start and stop. A blocked store delays each by at most 1 s.

Tests: `the_original_under_a_mount_point_is_refused_after_the_loss_of_the_record`, `a_mount_point_that_hides_a_store_is_refused_after_mark_hidden_stores`.

An unprivileged gateway outside the unit cannot write that evidence: a user namespace locks the inherited mounts. An independent check, by a model, noticed that the evidence need not be in the hidden directory.
Such a gateway now gives the mount point's parent an attribute that names it, and removes that once it has verified a store there without the mount (`an_unprivileged_gateway_refuses_the_original_after_the_loss_of_the_record`).
If it may not write the parent either, as below a root-owned `/srv`, all that it wrote is absent at that start. The only rule left would refuse every used store at a start without state, and so every new node and every
container without a lasting state directory. That was rejected.

That argument overlooked `/var/tmp`, which every user may write and a reboot keeps. Such a gateway now leaves a file there that is named after the mount point, and renews it hourly, since hosts delete old ones. Only a file of its own user counts
(`a_gateway_that_can_mark_nothing_refuses_the_original_after_the_loss_of_the_record`). A writable directory further above the mount point would have passed that test too, but a real `/srv` has none.

If `/var/tmp` is lost with the state, as in a new container, no fix exists. Nothing that the gateway wrote is then in reach, and the hidden directory is unchanged. That start has exactly the inputs of the documented first start on a directory with `.trenza`, which must give receipts.
`a_gateway_that_keeps_no_file_of_its_last_run_refuses_the_original` is the expected failure.

## Empty directories

No safe rule accepts an existing empty directory. One directly below a mounted file system is the bare mount point `/srv/uploads` of a host with a separate `/srv`, and a bind mount of one is a container's volume on a bare mount point. Owner, mode and age can be the same in each pair.
