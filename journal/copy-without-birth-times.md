# A copy passed for the store without birth times

**Found by** an independent check of uploads, by a model.

**How it showed.** On ext4 with 128-byte inodes, a gateway gave a receipt from an unfinished copy, and `tar` then overwrote the file.

**Cause.** Only inode numbers were compared, and a new file system assigns the same ones.

**Fix.** Where a birth time is missing, the ID file's handle (name_to_handle_at(2)) is compared too, since it has the inode's generation. The ID file holds it, and so does each gateway's record, which covers the ID files of release 0.5.
An NFS client's handle is only in its record: it depends on the protocol version and the export, so two clients could have refused each other's adoption for ever.

The file system's ID was rejected, because XFS derives it from the device number and a restore on the same disk keeps it. So was the ctime, which `chown -R` and a backup by hard links change.

**Cost.** A gateway without birth times asks for `adopt` if its NFS server changes the handles. NFS was not tested.

**Test.** `a_copy_with_the_same_inode_numbers_is_refused_without_birth_times`.

## Without a handle

FUSE has no lasting handles, and an NFSv3 client without a record has none to compare. On `lowntfs-3g`, an unfinished copy with the original's inode numbers gave a receipt.

**Fix.** No program can set a ctime, so the ID file holds that of `.trenza/origin/`, a directory that nothing changes. It counts only where neither birth times nor handles can be compared.
For an ID file of release 0.5, a gateway on FUSE creates the directory, and keeps the ctime in its record.

| Option | Why not |
| --- | --- |
| The ID file's ctime | Gateways renew that file's times every hour, and a backup by hard links changes it |
| The ctime of the gateway's generation | It changes with each receipt, and a new gateway has none |
| A random inode number, by creating many files first | It makes the match rare, and not impossible |

**Cost.** One directory and one empty file in each store. Where the ctime decides, `chown -R`, `chmod -R` or a repair by a distributed file system stops uploads until `trenza store adopt`; the files stay on the vehicles.

**Still open.** An ID file of release 0.5 has no such time, so a gateway that has not used that store under 0.6 compares only inode numbers there. One `trenza store adopt` ends that (`receipt_from_copy_of_earlier_store_without_record`). A FUSE server that reports the mtime as the ctime hides a copy that keeps mtimes.

**Tests.** `receipt_from_unfinished_copy_on_fuse`, `receipt_from_copy_of_earlier_store_on_fuse` and `store_on_fuse_after_backup_and_remount`.
