# A blocked spool disk showed in no metric

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** When the disk hung after the start, the status kept its last counts, with no failed file.

**Cause.** Only the spool's own threads update them, and those were blocked.

**Fix.** While a scan is 15 s overdue, the status adds one failed file, as it does for a directory that cannot be opened.

**Cost.** A sync that takes that long on a working disk shows too.

**Test.** `a_spool_whose_disk_blocks_counts_as_a_failed_file`.
