# Truncated spool files kept their names

**Found by** independent checks of uploads and of the operator's tools, by models.

**How it showed.** After a power loss, a short or zeroed file was saved under its own name and removed from the spool.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The recorder renames its last file after the boot, or appends to it | A mark was for one name, size and mtime | A mark matches by birth time, or by size and mtime, under any name. Without birth times it also matches by name. Hidden files are marked too, and a birth time stays marked while its file is elsewhere |
| The disk is mounted after the agent's start, or again under it | The log was read once, and files were opened by path | The agent holds the directory open and reaches files only through it. Each scan compares it with the path; on a change, uploads end and the new directory's log is read |
| The disk alone loses power, and has btrfs | `st_dev` names no block device, so only the boot ID was compared | The inode number of `/sys/fs/btrfs/<UUID>`, which is new at each mount |
| The disk below an overlay alone loses power | The same | The disk of the overlay's `upperdir`, where that path is absolute and in reach. In a container it is not; the mount's ID would change with each of systemd's namespaces |
| The hardware clock is behind | A file that seemed newer than the boot was trusted | No clock is used any more |
| A new file has the name, size and mtime of an uploaded one | The old record covered it, so it was never synced | A record includes the birth time, and is withdrawn when the ctime changes |
| A file is closed, logged, and opened again | The power loss returned it to the logged version | A write withdraws the record. A second inotify queue reports writes, so that they displace no close |
| A shutdown while a marked file is in `.trenza-removing` | The rewrite of the log dropped its mark | That directory is listed too |
| `.trenza-synced` was deleted, or cannot be read | That looked like a first start | `spool.json` in the state directory says that a log existed, in which power cycle, and whether it had marks. Each scan restores a deleted log |

The common cause was that doubt was computed once, and every file that matched no mark counted as complete. Now each upload asks the
log about the open descriptor, and keeps the name only with a record of a successful sync.

**Other options.** Inode numbers are reused at once on ext4, and change between mounts on FAT. The ctime in the stored record would mark every
file after a `chown -R`. A hash in the record is the strongest evidence, but would delay a large recording's record by the time to read it.
`mountinfo` names a btrfs device by a path that `PrivateDevices=` hides.

**What cannot be fixed.** A producer that closes a file and reopens it seconds later looks like one that has finished. The first part is then saved
under the name, and the second under a tagged name, so no byte is lost. The temporary name of `sed -i`, `sed` and six letters, was not added to the
patterns: it also matches `sedatives`, and `sed` renames the file as soon as it has closed it. A file that is reopened while the agent is stopped
can still return to its logged version.

That last case has no fix. If nothing of the second write reaches the disk, the disk is bit for bit that of a file that was never reopened, and no process of Trenza ran to note the open. A rule that marks it marks every logged file
after a stop and a power loss, although logged files are promised their names. What is saved is a whole version that its producer had closed.

**Costs.** More false marks, which lose nothing: files from between a boot and the first `sync-spool` or agent, even with a hardware clock; files
written within a second of a late mount; a spool that was copied to another disk; and on btrfs, the files that are open during this upgrade.
The agent wakes for producers' writes, and a reused name costs one more flush.

**Tests.** `upload::spool::sync_log::tests`, `power_loss::spool_disk`, and `both_parts_of_a_file_that_is_reopened_after_its_upload_are_saved`.

An independent check, by a model, agrees that a reopened file and the names of `sed -i` cannot be told from finished files, and that the hardware clock's test had to go with its rule,
which trusted a truncated file. The three moved tests are as strict as before, but the costs above omitted [four kinds of false marks](complete-spool-files-were-marked.md).

A second independent check, by a model, looked for evidence that an agent could leave at its stop for the reopened file. A lease ends with its process. Removing the write permission breaks the producer, and does not bind root.
No open reaches the disk before the journal's commit, so the argument holds.

A later attempt confirmed the argument on ext4: a second after an append of 1 MiB, the disk's image had the same hash as before it. One thing does change that. With `chattr +S` on each logged file, the append reached the disk at once.
But it ran at 2 MB/s instead of 182, which could stall a recorder, and only a file's owner may set the flag, which the packaged agent is not. It was rejected. With coverage, the agent would have saved that same version under that name before the reopening.

## Overwrites in place

The argument above misses a write that reaches the disk without its metadata. After an overwrite and `fdatasync` on ext4 or XFS, a power loss left new data under the logged size and mtime,
and a file that was half old and half new kept its name. Records now have a CRC-32; the damage is accidental, so it needs no cryptographic hash.

| Option | Decision, by reasoning and without measurements |
| --- | --- |
| Read each file before its record | Only up to 1 MiB. A recording would delay every other record, so it is read later, without the log's lock |
| Compare while the log is opened | No: `sync-spool` has 3 s at boot, and must log the new power cycle first. The log notes which checksums are unverified, and they are compared in the background or before the upload |
| Mark a file that changes before its comparison, or has no checksum | No: that marks complete files after clean reboots and upgrades. This window stays open |

### Records of release 0.4

They have no checksum. Take a file that 0.4 has recorded, a clean shutdown, and the new release's first start. Or take the same record, an overwrite whose data reaches the disk without its mtime, and a power loss.
The new release sees another boot ID, the same log, and the recorded size and mtime in both; only the content differs, and nothing stored says what it should be. Release 0.4 logs nothing at a shutdown that rules out a later write.
So a rule marks both or neither. Marking both renames every complete file of the backlog in each upgrade that ends with a reboot, as a firmware image does. Marking neither is wrong only if a producer overwrites a file that already belongs to the agent,
and the power fails before the next journal commit. The second stays, as `known_issue_a_file_that_release_0_4_recorded_is_marked_after_a_power_loss_of_its_host`. Any start of 0.5 or later adds the checksums.
