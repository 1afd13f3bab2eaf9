# A reader's mapping blocked an upload

**Found by** an independent check of uploads, by a model.

**How it showed.** On overlayfs, a finished file that a viewer had mapped read-only was not saved in 45 s, without a failure or a log line.

**Cause.** Any page that another process had mapped counted as a hidden writer's, and so did any shared mapping.

**Fix.** A private mapping is a reader's, and so is a shared one that lacks the flag `mw` in `/proc/<pid>/smaps`. If the file has only such mappings, and every process of its owner is readable, it is uploaded.
A reader's pages could conceal a writer in another PID namespace, so the removal still waits for the reader, also if the agent cannot link the file.

**Failed attempt.** The mode of the link in `/proc/<pid>/map_files` is cheaper to read, but the test failed in some runs beside others, apparently because the kernel keeps the mode of an earlier mapping at the same addresses.

**Cost.** Beside such a reader, a hidden writer's unfinished version can take the file's name. A search of `/proc` keeps 24 bytes for each mapping of a file.

**Still open.** The mapping of a process that the agent may not inspect. `pagemap` shows that a page is shared, but not with what access, and ignoring it would save unfinished files under their names.

**Tests.** `a_read_only_mapping_delays_no_upload`, and the expected failure `a_read_only_mapping_that_the_agent_cannot_inspect_delays_no_upload`.

**Why no fix is possible where `upperdir` is out of reach,** as in a container. Take two hidden processes that map a file, read its first page and close their descriptors. One has a read-only mapping, and the other a writable one through which it writes later.
Until then the page is clean and mapped once by each, the timestamps are equal, and both hold the overlay's entry and no count of its inode. They differ only in their mapping's flags, which the agent may not read,
and in the upper inode's count of writers, for which it has no descriptor. An agent that uploads beside the first therefore saves the second's unfinished file under its name. Waiting costs only time.

**Untried where it is in reach: a read lease on the upper file.** In an independent check, by a model, the kernel refused that lease to a user with only `CAP_LEASE` beside an untouched writable mapping, and granted it beside a read-only one.
The agent would first have to prove that the upper file is the spool's, across bind mounts, renames and `metacopy`.
