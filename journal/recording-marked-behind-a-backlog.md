# A complete recording was marked behind a backlog

**Found by** an independent check of uploads, by a model.

**How it showed.** After a boot with 900 MiB waiting on a slow card, a file of 2 MiB that was closed 20 s before a power loss was saved as `.possibly-truncated`.

**Cause.** Its record counts only with a checksum, which waited for the comparison of the whole backlog.

**Fix.** Files without a checksum come first, and among them the one with the fewest unread bytes. The order is checked after each MiB. `sync-spool` no longer compares the backlog, which could have exceeded its unit's timeout.

**Cost.** None: the agent compares each file before its upload in any case.

**Test.** `a_new_recording_gets_its_checksum_before_a_backlog_and_a_larger_recording`, `sync_spool_leaves_the_comparison_of_a_backlog_to_the_agent`.
