# An upgrade hid a power loss

**Found by** an independent check of uploads, by a model.

**How it showed.** The disk below an overlayfs spool lost power under 6fe6360, and the next agent of that boot was the new one. It saved 1 MiB of 2 under the file's name, and removed the file.

**Cause.** That release identified no disk below overlayfs or btrfs, and [such a log was trusted for the whole boot](overlayfs-upgrade-marked-complete-files.md).

**Fix.** An agent that identifies the disk trusts such a log only if it is newer than the overlay's mount. The kernel creates `work` in the `workdir` at each mount, so its birth time is the mount's.
On btrfs the log was at first not trusted; see below.

**Other options.** The times of `/sys/fs/btrfs/<UUID>` are those of its first lookup. The log's inode generation is the same for the first transaction of a mount and for one that the mount replayed.

**Cost.** On btrfs, or without birth times, a file that is open during the upgrade from 6fe6360 gets `.possibly-truncated`. A clock that is set back between the log's last write and the new mount can still hide that one power loss.

**Tests.** `a_log_of_an_earlier_mount_that_identifies_no_disk_hides_no_power_loss`. `a_log_of_this_mount_that_identifies_no_disk_marks_no_file` replaces a test that used ext4, where no release wrote such a log; it has the same assertion on a real overlay.

## The two remaining cases

A log whose mtime is in the future is no longer trusted (`a_released_log_with_a_future_mtime_hides_no_power_loss`). Once the clock has passed that mtime again, the two times are those of a log of the present mount,
and 6fe6360 recorded nothing else about the mount. Distrusting every such log would mark complete files at each upgrade. `a_clock_that_is_set_back_during_the_upgrade_hides_no_power_loss` is the expected failure.
The log's birth time would pass that test, which only touches the log, but comes from the same clock. Comparing the boot time with a timestamp from the boot shows only the sum of the clock's steps:
a step forward before the log's write and an equal one back before the mount leave every timestamp as in a healthy upgrade.
An independent check, by a model, noted that this rules out only a complete fix. **Untried:** distrust the log if that sum is negative. It would cover a single step back, but would also mark
the open files of a healthy upgrade on any host whose fast clock was corrected after the boot.

An independent check, by a model, showed that on btrfs a file that is written during the upgrade is marked too. Trusting the log there would save a truncated file under its name, which is worse than a needless mark.
The start time of the mount's `btrfs-transaction` thread was considered, but nothing ties such a thread to its file system, and a container sees none.

## Generations on btrfs

An inode's generation is the ID of the transaction that created it, and since Linux 6.0 `commit_stats` counts the commits of the present mount. The generation of a new `O_TMPFILE`, less that count, is thus the ID of the mount's first transaction.
A concurrent commit can only raise it. A file that the earlier mount had only logged with `fsync` has that same ID, but its replay is a commit: on a copied image, such a file had generation 8, the count was 1, and the next new file had 9.
So the first ID is trusted only while the count is zero, and later ones always.

A file with such a generation is of this mount. That needs no clock and no privilege. The agent reads generations only for a log of this boot that identifies no disk.

At first a log with such a generation covered the older files too. An independent check, by a model, started 6fe6360 between a power loss and the upgrade. It noticed nothing and rewrote its log, so half a file was saved under its name.
The log's generation is now ignored (`a_released_log_that_was_rewritten_after_a_power_loss_hides_no_truncated_file`).

**Still open.** Without the count, or if the file was created before the mount's first commit, which takes up to 30 s by default, the file is marked. `a_released_log_marks_no_file_without_a_count_of_commits` and `a_released_log_of_this_mount_covers_an_older_file` are the expected failures.

**Tests.** `power_loss::btrfs`. `a_released_log_of_a_btrfs_spool_marks_no_file` has the same steps and assertion as before, but runs on btrfs instead of ext4, where no release wrote such a log.
