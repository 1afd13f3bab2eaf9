# An upgrade on overlayfs marked complete files

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Files that were open or written during the upgrade from 6fe6360 got `.possibly-truncated`.

**Cause.** That release identified no disk below overlayfs or btrfs, so its power cycle ID differed from the new one.

**Fix.** If the logged ID identifies no disk, only the boot IDs are compared.

**Cost.** A power loss of the disk alone, without a reboot, between those two runs is missed, as it was by the earlier one. That was [fixed later](upgrade-hid-a-power-loss.md).

**Tests.** `a_log_of_this_mount_that_identifies_no_disk_marks_no_file`.
