# The spool deleted a file during its open

**Found by** an independent check of uploads, by a model. 6fe6360 has it too.

**How it showed.** The spool's disk was frozen for a second. Meanwhile `cp` began to overwrite a file, and the earlier version's receipt arrived. `cp` succeeded, but its version was in neither the spool nor the store.

**Cause.** `open` first resolves the name, and counts as a writer for a lease only later. A freeze, or the scheduler, can hold it in between while the agent moves, hashes and deletes the file.

**Fix.** The agent keeps its descriptor of a deleted file for five checks, a second apart, and then for as long as the file has a writer. If the content has changed, a copy returns to the spool as `trenza-restored-<tag>-<name>`.
Under the producer's name, the agent's copy would refuse that producer's next write. A file with another hard link is not kept, because writes through that link are not meant for the spool.

| Files lost of 80 | Before | After |
| --- | --- | --- |
| `cp` | 21 | 0 |
| `cp` with nice 10 | 29 | 0 |

**Other options.** [The probe of overlayfs](spool-removed-a-mapped-file-on-overlayfs.md) sees an unfinished `open` exactly, but needs a hard link, which the packaged agent may seldom create.
A delay in `.trenza-removing` would survive a restart, but each restart would then send the files of the last seconds again.

**Cost.** Deleted files take up to 1/256 of the free space for 5 s. They use up to 4,096 descriptors, and about ten more system calls each.

**Still open.** The writes are lost if the `open` outlasts the descriptor, or the agent stops before the producer's close. Without a link, nothing shows an unfinished `open`, and a deleted inode can get no new name.
`a_write_whose_open_began_before_the_removal_survives_a_restart` is the expected failure.

**Tests.** `spool::late_writers`, in which an `O_PATH` descriptor stands for the unfinished `open`. The kept descriptor also saves an early write through a hidden mapping, so
`an_agent_that_cannot_link_a_file_saves_a_write_through_an_unused_mapping` passed although its bug remains. It now writes only after the agent's close.

## Faults of that fix

An independent check of the fix, by a model, found three.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| 2 s after the removal of 45 MiB, `cp` of 80 MiB into the empty 128 MiB spool got ENOSPC, and its short file was saved | Deleted files could take as much space as was free, and were compared with it only at a removal | The limit is 1/256 of the free space, at each removal and each check | `the_space_of_a_large_file_is_free_after_its_removal` |
| A copy of 65 MiB filled the disk every second, failed other producers' writes, and was in no count | A failed copy was simply repeated | A copy may take half of the free space. Otherwise, or if it fails, the file is uploaded from its descriptor, and counts as pending | `a_write_after_the_removal_is_saved_without_space_for_a_copy` |
| SIGTERM within a second of the producer's close lost the write | No check ran at the stop | A last check, for which the agent waits up to 2 s | `a_write_after_the_removal_survives_a_stop_just_after_its_close` |

**Rejected: truncating the deleted file,** so that only its inode is held. The packaged agent may seldom write a producer's file. A late reader would copy an empty file, and a late writer
that changes some bytes in place would have zeros saved for the others.

**Still open.** A file above the limit is closed at its deletion, as in 6fe6360, so only the time of its last hash covers an unfinished `open`. On a nearly full disk that applies to every file.
Its space cannot be both held and free. `a_write_after_the_removal_of_a_large_file_is_saved` is the expected failure. An upload from a descriptor does not survive the agent.

## A failed copy was never repeated

**Found by** an independent check of those fixes, by a model. Without coverage, a late write met a disk that was full for 3 s. SIGTERM lost it 10 s later, with 357 MB free.

**Cause.** The upload from the descriptor took the file out of the list that each check, including the last, copies.

**Fix.** Each check repeats the copy of such a file, if it fits in half of the free space. The first of the copy and the receipt ends the other.

**Cost.** An upload that the copy ends is started again from the spool. A copy that fails for another reason than the free space is repeated every second until the receipt.

**Test.** `a_write_after_the_removal_survives_a_restart_after_a_briefly_full_disk`, which fails without the fix.

**Still open.** If the disk stays full until the agent stops, the write is lost. `a_write_after_the_removal_survives_a_restart_on_a_full_disk` is the expected failure.
