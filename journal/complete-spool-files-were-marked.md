# Complete spool files were marked

**Found by** an independent check of [the new marks](truncated-spool-files-kept-their-names.md), by a model. 6fe6360 saved all these files under their names.

| A file got `.possibly-truncated` after | Cause | Fix |
| --- | --- | --- |
| `chmod`, `chown` or the removal of a hard link, and then a power loss | The new ctime withdrew the record. A scan logged only files that were ready for a new upload, so none that waited for coverage | `IN_ATTRIB` and each scan log such a file again at once |
| A reboot, on a tmpfs | The missing log looked deleted | A tmpfs without a log has no file from before |
| The directory was created anew, long after a marked file had been uploaded | The mark was kept in case its file returned, and a missing log with marks marks everything | A mark ends when the agent removes the file's last link |

**Still open.** A producer that truncates a temporary file from before the power loss and writes a new one has that file marked, once for each power loss. The agent cannot tell this from
a repair of the old file's header, and a false mark loses nothing.
Comparing content does not help in the commonest case, a file that the power loss left empty: appending the rest to it and writing it anew give the same events, birth time and bytes, and only the first is damaged.
 `a_marked_file_that_is_written_again_from_its_start_keeps_its_name` is the expected failure.

**Cost.** A change of a file's attributes costs a sync.

**Tests.** `power_loss::false_marks`.

An independent check, by a model, agrees that the open case has no safe fix. inotify reports `O_TRUNC` as the same `IN_MODIFY` as a write, so an empty file is seen only by a race, and never while the agent is stopped.
A producer that resumes into a file that the power loss emptied would also lose its mark.

Nor does content help for a file that the power loss left with data. A recovery tool that reads the truncated recording, and writes it back with `O_TRUNC` in another container format, makes the same writes as a producer of a new file.
Neither result need share a block with the old content, and only the first is short. The read is no evidence: the agent may be stopped, `noatime` records none, and a producer may read the old file and discard it.
