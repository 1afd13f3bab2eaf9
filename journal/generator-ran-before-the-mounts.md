# The generator's view was out of date at a unit's start

**Found by** an independent check of packaging under systemd 252, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With `/etc/trenza` on its own partition, a reboot removed the tunnel, and its packets left unencrypted | Generators run before the mounts | The unit that blocks them exists unless a readable configuration has no tunnel, and decides when it runs |
| After an XFS shutdown of the spool or state disk, the unit never started again | systemd fails at a writable path that gives `EIO` | Such a path is left out |
| An absent `nofail` state disk held the whole boot for 90 s, and then failed the agent | `StateDirectory=` requires the mount | On a disk of its own, a writable path replaces it, and the start waits 5 s for the mount |
| A replaced spool disk stayed in use | Its mount was in no file that the generator reads | The start sees the mount |
| A key on the first line was missed (found by reading) | A byte order mark | It is removed |
| A spool below `/var/tmp` was never read | `PrivateTmp=` | It is off for such a path |

Before each start, `trenza-prepare@.service` computes the unit's settings again, and reloads systemd if they differ. An `ExecStartPre=+` was tried first, but systemd applies `ReadWritePaths=` even to that. Granting every path after the start, as for the store, was rejected: a process needs its state directory at once.

The first form also made the bare mount point of an absent state disk writable. An independent check, by a model, got receipts from the packaged store in it. It now stays read-only.
The same check locked a vehicle out with a disk that mounted after 15 s, since the agent never read its renewed certificate. A late mount now restarts the unit (`a_state_disk_that_mounts_late_restarts_the_unit`).

**Cost.** That command at each start, and up to 2 s more with a blocked spool. A state disk that mounts later than 5 s costs one restart.

**Test.** `a_start_reloads_the_units_if_the_generator_has_missed_a_mount_or_a_tunnel`, `a_unit_does_not_depend_on_its_state_disk_or_on_a_path_that_fails`, `a_spool_in_a_temporary_directory_is_not_hidden`.
