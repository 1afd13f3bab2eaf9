# Saved spool files are renamed, and deleted later

**Problem.** A lease shows a writer only once its `open` has completed, and on overlayfs it shows no mapping. The agent
deleted a file right after its receipt, and made up for both gaps with four mechanisms: it held deleted files open for 5 s,
searched `/proc/*/maps` and `pagemap`, passed each file through a deleted directory, and exchanged it with a symbolic link
before the upload. Four expected failures still lost writes, because a deleted file does not survive a restart. Five more
were side effects of the probes themselves.

**Decision.** A saved file keeps a name in `.trenza-sent/`, so that every late write lands in a file that the agent finds.
One check, a lease and then a hash, decides between deletion and another upload. It runs after the rename, at each start,
when the ctime changes, and before the deletion. That costs one more read of each file.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where is the receipt's hash? | In the file's name, so one rename moves and records it | A log needs a sync and free space. An extended attribute needs write permission. A directory for each file needs a block, so only long names get one |
| How is a late write found early? | 512 ctimes are read each second | inotify shows no mapped write and nothing in subdirectories, and needs a third thread |
| Where does a changed file go? | Back to the spool, always under a unique name | Under its own name, a producer that has seen the name disappear could replace it. That also needed `RENAME_NOREPLACE` and two fallbacks |
| Is that file marked? | Yes, unless its name has the present power cycle | Marks in the sync log for all retained files would match new files of the same size and mtime |
| When is space short? | Retained files exceed a quarter of the free space | A share of the disk retains nothing on a large disk that is 95% full. A fixed reserve fits only one disk size |
| The age after a restart | The ctime, which the rename sets | A timer that starts again never expires on a vehicle that restarts often. A clock step can shorten the retention, but skips no check |
| A file with another link | Deleted after its first check | Retaining it would upload whatever its owner later writes to the other name |

**Mappings on overlayfs.** An earlier entry dismissed the upper layer because a container cannot reach it. A read-only root
with an overlay can. On Linux 6.18, with a shared mapping whose descriptor was closed, a read lease was granted on the
overlay's file and refused on the upper one until `munmap`. The agent now takes both. Where the layer is out of reach, an
unfinished version can take the file's name, and a mapping that stays idle for the whole retention loses its later writes.
The probes covered most of that, so this withdraws behaviour; the manual already asked such producers to keep the descriptor.
`a_mapping_outlasts_the_retention_if_the_upper_layer_is_out_of_reach` is the expected failure.

**Power cycles.** Two runs counted as one cycle unless something showed a difference, and rules about btrfs generations and
timestamps patched the gaps. Now the IDs must be equal, and must name a disk or a unique mount. This fixed both overlay cases
that saved a truncated file under its name. It costs marks on the unlogged files at the upgrade from 6fe6360 on btrfs and
overlayfs, and at each start in a new mount namespace where sysfs does not identify the disk.

**System calls.** Without `statx`, the agent took its directory for replaced at every scan, and reported nothing. The mount ID
now comes from `/proc/self/fdinfo`, so the call is not needed. The audit found the same mistake in `syncfs` and
`sync_file_range`: their absence would have marked every file of a large batch as truncated. Those are now probed with an
invalid descriptor, which touches no disk, so `trenza check` cannot block.

**Patterns.** `globset` 0.4.22 was tried in place of `glob` and our expansion of braces and classes. It matches bytes, so
`?.rec`, `[éa].rec` and `[!a].rec` no longer matched `é.rec`, which would upload an unfinished file. `{*}.dat` began to match
`a.dat`, which would never be uploaded. It was not adopted.

**A recorder that preallocates.** With a quarter of the free space retained, a reservation of 85% of an empty disk failed in 20 of 20 attempts, and nothing was evicted, because the recorder removed its file before the next poll.
No event shows such a failure, so the budget is now 1/64. That alone retained nothing of three 5 MiB files on a 256 MiB disk, hence the floor of 16 MiB. It also deleted a 20 MiB file 0.13 s after its receipt on a disk that was 4% full, and lost a write whose `open` spanned the rename, so the smaller budget applies only after 10 s. Punching holes into retained files was rejected: a late writer's version would be uploaded with zeros.

**Checksums.** A large file's record used to precede its checksum, so an overwrite between them was never found. Such a record now ends with its power cycle. That marks a complete file if the power fails while it is read back,
so the read starts at the close instead of at the next scan. Marking every file that changes before its comparison would have marked each rename after a boot; its logged length is compared instead.

**Writes after the retention.** `write_after_spool_retention` holds the inode through `O_PATH`, as an `open` does that has resolved its path and then stalls. No lease, lock or `stat` shows that reference, so the agent has the same inputs as for a file that nobody holds.
It must delete those at some time, or the disk fills, and the write can come after any such time. Holding the deleted file open only moves that time, and a restart ends it.
`IN_DELETE_SELF` might have told, after the deletion, whether a reference remains. With the agent's own descriptor opened through a second hard link, Linux 7.3 sent it in neither case. Searching `/proc/*/fd` needs the right to trace the producer, and does not show an `open` in progress.
