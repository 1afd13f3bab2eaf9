# An upgraded gateway accepted an unfinished restore

**Found by** an independent check of uploads, by a model.

**How it showed.** A gateway that had once run release 0.4 gave a receipt from a backup without an ID file, at a new path, while `tar` still ran.

**Cause.** Its permission to migrate a store without an ID never ended.

**Fix.** It ends at the first pin, and at a start without a directory store. With a record of release 0.3 or 0.4, only the recorded directory migrates.

**Cost.** A store that is copied to a new path during the upgrade from 0.4 needs `trenza store adopt`, like any copy.

**Test.** `an_upgraded_gateway_refuses_a_restore_without_an_id_file_at_a_new_path`.
