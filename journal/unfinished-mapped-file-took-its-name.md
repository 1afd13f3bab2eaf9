# An unfinished mapped file took its name

**Found by** an independent check of [the fix for overlayfs](spool-removed-a-mapped-file-on-overlayfs.md), by a model.

**How it showed.** A producer that the agent cannot inspect filled a file, mapped it, closed it and paused. That version was saved under the file's name, and the finished one under a tagged name.

**Cause.** The only test that sees such a mapping, the deletion of a probe directory, ran after the upload. It also sees readers, and a `tail -f` must not hold up an upload.

**Fix.** The probe now also runs before the upload. A write lease tells the two apart: on overlayfs, any other descriptor refuses it, and no mapping does. If something holds the former entry and the lease is granted, the upload waits without a slot.
The probe gives the file a new entry, so a later probe would miss the same mapping. A second link therefore stays in `.trenza-removing` until the former entry is released, and returns to the spool unless its content has a receipt.
That covers a mapping beside a reader, and a restart during the wait. In both, the unfinished version still takes the name.

**A fault of that fix.** At first the name was absent during the probe, which looks like a receipt, and a test that polled for the removal failed once. The file is now exchanged for a symbolic link to its second link, and back;
a start removes one that a crash has left (`a_file_keeps_its_name_during_the_probe_and_after_a_crash_in_it`). Exchanging the two hard links would be simpler, but Linux does nothing for two names of one inode.

The wait also relied on one search for readers, and `a_read_only_mapping_delays_no_upload` failed once. By the code, a reader's child that calls exec during the search counts as a writer. The wait now repeats the search.

**Cost.** On overlayfs, about ten more directory operations for each file, during which its name is a symbolic link to it. A rename just then [is followed where possible](faults-of-the-probe-before-an-upload.md). Nothing more is synced or hashed. An unused mapping of a [hidden reader](mapped-reader-blocked-an-upload.md) delays the upload, as a used one did, and is logged.

**Still open: a file that the agent may not link.** None of these options sees its mapping and keeps its data:

| Option | Why not |
| --- | --- |
| A lease, or `ETXTBSY` from an exec | Both test the overlay's inode, which the mapping does not hold |
| Keep a descriptor or a mapping after the removal | Either holds the same entry, so the probe never ends |
| Keep the pages in a pipe with `splice` | A pipe holds 1 MiB, and a crash loses it |
| Keep each such file until a reboot | The packaged agent can link few files, so the disk fills |
| `CAP_FOWNER` in the unit | The agent could then change the mode of every file under `/var/spool`, including cron's |
| A default ACL on the spool that lets the agent write | It overrides every producer's umask, and covers no file that is moved in or created with mode 0644 |
| [Keep the deleted file open for some seconds](spool-deleted-a-file-during-its-open.md) | This is done, but the first write can come at any later time |

Without a link, the file has one entry, and every descriptor or mapping of the agent holds it. The kernel reports only that the last holder has gone. So the agent learns of another holder only after it has given up its own access, for good.
Before that, the file looks like any finished one on the overlay, and the agent must delete both or keep both.
That holds only where `upperdir` is out of reach. Elsewhere [a lease on the upper file](mapped-reader-blocked-an-upload.md) shows the mapping, and is untried.

`an_agent_that_cannot_link_a_file_saves_a_write_through_an_unused_mapping` is the expected failure.

**Tests.** `an_unprivileged_agent_waits_for_an_unused_mapping_of_a_written_file`, `a_write_through_an_unused_mapping_beside_a_reader_is_saved` and `an_unused_mapping_delays_no_later_file_with_its_name`.
