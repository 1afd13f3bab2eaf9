# A gateway of root wrote through links in its store

**Found by** a reading of every command that root may run, by a model.

**How it showed.** The store's user replaced a vehicle's work directory, or the file of an unfinished upload, with a link. A gateway that ran as root then created, wrote, truncated and deleted files at its target. Some cases needed no race.

**Cause.** The gateway checked the store's root and two directories, and then used paths through them and through unchecked ones.

| Option | Result |
| --- | --- |
| `openat2` with `RESOLVE_NO_SYMLINKS` | Not built. It needs Linux 5.6, covers only opens, and forbids an operator's own links |
| Take the identity of the store's owner for its threads | Not built. The files' owner would change, and earlier ones could become unwritable |
| **Open each directory by the rules of `trusted_path`, and change only its own entries** | Chosen. Listings and sizes still use paths, since they change nothing |

An unfinished upload holds no descriptor between writes, so each write opens its directory again: one more `open` and `close`, and for root one for each part of the path.

**What remains.** Hard links are left to `fs.protected_hardlinks`, which systemd sets. A snapshot of hard links gives unfinished files a second name, so the gateway cannot refuse those.

**Tests.** `root_writes_through_no_link_that_appears_during_an_upload`, `a_gateway_of_root_saves_no_file_through_a_link_in_its_store`.
