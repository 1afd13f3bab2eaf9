# A process that started without its state disk overwrote that disk's files

**Found by** an independent check of late mounts, by a model.

**How it showed.** A gateway started on the bare mount point, and the disk was mounted 10 s later. Before its restart, it replaced `applied-revocations.crl`, `received-revocations.pem` and `fleet.json` with its own empty state, so a revoked
vehicle was served again. An agent replaced `usage.json`, which lifted its `monthly_limit`.

**Cause.** State is read once and then written by its path, with retries and a last save at the stop.

| Option | Result |
| --- | --- |
| Write only through a descriptor of the first directory | Not built. A disk that is mounted again, or a directory that is restored, would get no further save |
| **A state file is not replaced if its mount has changed and its content is unknown** | Chosen for the JSON files. The save fails, and its warning asks for a restart |
| **The files of revocation lists keep each list that the process has not written** | Chosen for those. The union is always right, and loses no revocation that arrives before the restart |

The first version knew only the latest content. An independent check, by a model, detached the disk, let one save go to the bare mount point, and mounted the disk again:
the process took its own earlier file for a stranger's, saved nothing more, and the restart lifted a `monthly_limit`. It now also knows what it has left on earlier mounts.

**Tests.** `a_process_that_started_without_its_state_disk_replaces_none_of_its_files`, `a_state_disk_that_returns_gets_the_next_save`.
