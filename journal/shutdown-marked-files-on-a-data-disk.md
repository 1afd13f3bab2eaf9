# A clean shutdown marked files on a data disk

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With the spool on a `nofail` disk at `/data`, 3 of 3 files written at shutdown got `.possibly-truncated`.

**Cause.** `trenza-spool-mount.service` was ordered only after the mounts of `/var/spool`, so the disk was unmounted before the last sync.

**Fix.** `trenza-generator` orders it after each mount at or above the agent's writable paths and their targets. 0 of 3 are marked.

**Cost.** An absent disk there delays the boot by up to 2 s. The tests need `systemd-escape`.

**Tests.** `the_disk_of_a_spool_is_unmounted_after_the_last_sync`.
