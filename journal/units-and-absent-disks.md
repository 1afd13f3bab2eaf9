# The units and absent disks

Found by an independent check of packaging, by a model, under systemd 252.

## Bind mounts

`ProtectSystem=strict` needed `ReadWritePaths=` for the store, which systemd implements as a bind mount. With the disk absent, the gateway
did not start. With the disk replaced, the bind mount kept the old one, and the gateway gave receipts from it. The agent's unit had the same line for the spool.

| Option | Result |
| --- | --- |
| A `-` before the path | The gateway starts, but a replaced disk stays in use |
| Tell operators to name the directory above the mount point | The obvious setting stays wrong, and existing drop-ins too |
| Detect the stale mount in the gateway | In `mountinfo` it looks like a deliberate mount over another |
| `ProtectSystem=full` and `ReadWritePaths=/` | No bind mount, and systemd drops a drop-in's path as redundant. But an independent check, by a model, showed that the gateway could write to the spool, the agent to the store, and both to any shared directory |
| `strict`, with a fixed list such as `/srv` and `/mnt` | An existing drop-in for `/data/uploads` is a bind mount again |
| Landlock in the process | Not built. A rule is tied to an inode, so it does not cover a replaced disk, and opening the store for it can block |
| **`strict`, and a generator that adds the top-level directory of each drop-in's path** | The path itself is dropped as redundant, and mounts below the directory propagate. systemd runs generators whenever it reads drop-ins, so existing hosts need no change |

The cost is that the agent can write under `/var/spool`, the gateway under `/srv`, and either under the top-level directory of a drop-in's path, as far as file permissions allow.
The first version blocked the start when `/data` was itself a silent FUSE mount, because systemd examines each writable path. For a network or FUSE mount at the top level, and for a path that
it cannot parse or resolve in 1 s, the generator therefore falls back to `full`. It learns of such a mount from `/etc/fstab` or the mount table, so one that is in neither at the reload can still delay a start.

With six locations of the store, each replaced, unmounted and blocked, 16 steps failed under the earlier release's units, and none under these.

A later check, by a model, found that a linked spool was read-only after a boot if `/var` was a separate file system: generators run before the mounts, so the link was invisible.
`trenza-spool` now reloads systemd before the agent starts, if the spool is a link. That costs such hosts one reload at boot, and a blocked spool up to 1 s. Naming `/var/spool/trenza` in the unit was tried, and had no effect beside
`/var/spool`. The fallback to `full` would weaken the sandbox of every host with a separate `/var`.
A link on a `nofail` `/var/spool` that mounts late is invisible at that reload too, and restarting the agent then would reset its feeds. While such a disk is not mounted, the generator therefore falls back to `full`. If it mounts in time, the reload restores `strict`.

`trenza-spool` had only `full`, since it did not know the agent's drop-ins. It is `strict` now, and the generator gives it the agent's paths, or `full` if a drop-in makes the spool writable in another way.

## The spool's mount

`trenza-spool` required the mount and came before `basic.target`, so an absent `nofail` disk cost 90 s of feed at each boot and each
restart of the agent. Any ordering after the mount waits for its job, but the sync at shutdown needs that ordering. A second unit,
`trenza-spool-mount`, now has it. `trenza-spool` starts that unit by a command with a timeout of 2 s, so no job waits for it. The sync at boot
is killed after 3 s, which at worst marks a complete file.

An absent disk now costs 2 s at boot and nothing at a restart. A `nofail` disk that takes longer no longer holds producers back, so their units need `RequiresMountsFor=`.

Tests: `directory_store::units` reads the units and runs the generator. Their behaviour was checked in a container with systemd, which the tests do not have.

An independent check, by a model, compared `the_units_have_no_dependency_on_a_disk` with its first form. It is as strict about dependencies, and stricter about the sandbox. It allows two more writable paths, `-/srv` and `-/var/spool`, which are bind mounts;
only the generator keeps a blocked `/srv` from delaying the start, and the test does not cover that. It exempted `trenza-spool` from `strict`, and no longer does.

## A narrower fallback

A later attempt added `ReadOnlyPaths=` for `/var`, `/opt`, `/mnt`, `/media` and `/run` to the fallback. The gateway started, and `/var/spool` was read-only for it. It was not kept: systemd examines and binds
each such path as it does a writable one, so by the results above a silent mount on `/mnt` would stop the start, and with it the feeds. That was not measured, because the container has no FUSE device. The fallback gives only
the access that the user `trenza` has anyway. `known_issue_a_network_store_makes_no_other_directory_writable` stays the expected failure.

## Stores below `/usr` and `/home`

An independent check of packaging, by a model, lost 5 of 5 files after it replaced a disk on `/usr/local/data`, and the unit did not start without that disk. The generator left paths below system directories as they were, so they stayed bind mounts.
It now widens them too, with `ProtectHome=no` for `/home` and `/root`. `/etc` holds the keys, and is widened only if `/etc/fstab` has a mount below it.
Under systemd, no file was lost with the disk on `/usr/local/data`, `/home`, `/home/data`, `/etc/trenza/data` or `/opt/data`, and the unit started without it. The cost is that only file permissions protect that directory on such a host.

Test: `a_path_below_a_system_directory_is_widened_too`.

An independent check of the store fixes, by a model, lost the 5 files again on a host whose `/srv` is a network mount. The fallback's `ProtectSystem=full` kept `/usr` read-only, so the store was a bind mount.
The generator now writes `ProtectSystem=no` if it needs both. Only file permissions then protect `/usr`, `/etc` and `/boot`. Test: `a_system_directory_stays_writable_beside_a_network_mount`.

## Only the store or the spool

The widening gave `ReadWritePaths=/` for any mount that the generator did not know as local, even a bind mount on `/srv`. It is gone. The generator now resets the list, and reads the paths from the configuration.

Naming the store's path there would block the start on a silent server, and would miss a disk that is mounted after the reload. A root command therefore runs in the unit's mount namespace after the start, in the background.
It remounts the store's mount point writable, or binds the store onto itself if it is on `/`, `/usr` or `/var`.

Under systemd 252, `/srv/uploads` was writable and `/srv/other` was not; a replaced disk was followed, and refused until its adoption; and with a silent FUSE mount as the store, a reload and a restart took 1.6 s together.
A store below a mount point still makes that file system writable, since its own bind mount would keep a replaced disk in use: `known_issue_a_store_below_a_mount_point_makes_no_other_directory_writable`.

No arrangement of mounts avoids that. A mount is writable as a whole, so a writable subdirectory needs a second mount of the same file system. The host's `umount` does not reach that one, and it keeps the disk in use.
A root process beside each daemon could remove it at every change of the host's mounts, but the host's `umount` would then report success while a gateway still gave receipts from the disk. A store that is its own mount point has neither fault.

Landlock was tried on Linux 7.3, with one rule for the store's directory. It denied a write beside the store, and did not delay `umount`. But the rule ended with that `umount`: the store was denied after the same disk was mounted again, and after a replacement.
A process cannot widen its own rules, so each new mount would need a restart, which ends the feeds of direct services. A rule for a directory above the mount point outlasts the mount, and allows the whole disk again.
