# Receipts from the original of a snapshot or clone

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A gateway used a btrfs snapshot or a `dd` clone of its store. When the original came back for a while, 5 of 5 files were saved only there, and left the spool.

**Cause.** Such a copy has the original's inode, birth time and tag, and a clone also its UUID. It counted as the same directory, and so got no new marker.

**Fix.** The gateway increases a generation, in the store and then in its record, at each start and each change of the mount. It refuses the recorded directory with a lower one,
and any other whose generation precedes the last change of the directory's ID. A store without a generation has been emptied, and is accepted.
A new marker at each start would be simpler, but would refuse every backup from before a restart.

**Cost.** Two synced writes at each start. A block-level backup from before a restart cannot be told from an abandoned original, and needs the removal of `upload-store`.
A store or state directory that was too full for the generation [had no protection at first](receipts-from-the-original-of-a-full-clone.md).

**Tests.** `the_original_of_a_cloned_disk_is_refused`, `the_original_of_a_snapshot_is_refused` and `a_backup_of_the_record_or_the_store_from_before_a_restart_is_accepted`.
