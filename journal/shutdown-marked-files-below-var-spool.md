# A clean shutdown marked files on a disk below /var/spool

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** With the spool on a `nofail` disk at `/var/spool/uploads`, a file that its producer closed at shutdown got `.possibly-truncated`.

**Cause.** [The earlier fix](shutdown-marked-files-on-a-data-disk.md) took the spool's path from the agent's drop-ins, and this spool needs none.

**Fix.** `trenza-generator` also reads `spool_directory` from `/etc/trenza/agent.toml`. It uses `sed`, because `trenza` loads no configuration without checking paths that are not mounted yet.
Ordering after every mount below `/var/spool` was rejected: a network mount there would form a cycle with `basic.target`.

**Cost.** An absent disk there delays the boot by up to 2 s. As with `/etc/fstab`, a new path takes effect at the next `systemctl daemon-reload` or boot.

**Tests.** `the_disk_of_a_spool_without_a_drop_in_is_unmounted_after_the_last_sync`.
