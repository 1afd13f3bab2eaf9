# A copy passed for the store without birth times

**Found by** an independent check of uploads, by a model.

**How it showed.** On ext4 with 128-byte inodes, a gateway gave a receipt from an unfinished copy, and `tar` then overwrote the file.

**Cause.** Only inode numbers were compared, and a new file system assigns the same ones.

**Fix.** Where a birth time is missing, the ID file's handle (name_to_handle_at(2)) is compared too, since it has the inode's generation. The ID file holds it, and so does each gateway's record, which covers the ID files of release 0.5.
An NFS client's handle is only in its record: it depends on the protocol version and the export, so two clients could have refused each other's adoption for ever.

The file system's ID was rejected, because XFS derives it from the device number and a restore on the same disk keeps it. So was the ctime, which `chown -R` and a backup by hard links change.

**Cost.** A gateway without birth times asks for `adopt` if its NFS server changes the handles. FUSE has no lasting handles, and an NFSv3 client without a record has none to compare; there, only inode numbers count. NFS was not tested.

**Test.** `a_copy_with_the_same_inode_numbers_is_refused_without_birth_times`.
