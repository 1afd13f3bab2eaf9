# An absent disk of a configured state directory stopped the feed

**Found by** an independent check of the operator's tools, by a model, under systemd 252.

**How it showed.** With `state_directory = "/data/trenza"` on an absent `nofail` disk, the agent exited each second with "Permission denied". If the bare mount point belonged to `trenza`, it ran with an empty state, and was not restarted after the mount.

**Cause.** The generator handled an absent disk only for the packaged path. Any other got a writable mount point, no wait and no restart.

**Fix.** The wait and the restart follow the configured path. No writable path covers its bare mount point, not even that of a spool on the same disk. Only the packaged directory gets a new owner, since a configured one may be shared.

**Cost.** A start waits up to 5 s for such a disk.

**Tests.** `the_bare_mount_point_of_a_configured_state_directory_is_read_only`, `a_state_disk_that_mounts_late_restarts_the_unit`.
