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

**Cost.** A file's space is free 5 s later, unless the deleted files take more than is free. They use up to 4,096 descriptors, and about ten more system calls each.

**Still open.** The writes are lost if the `open` outlasts the descriptor, or the agent stops before the producer's close. Without a link, nothing shows an unfinished `open`, and a deleted inode can get no new name.
`a_write_whose_open_began_before_the_removal_survives_a_restart` is the expected failure.

**Tests.** `spool::late_writers`, in which an `O_PATH` descriptor stands for the unfinished `open`. The kept descriptor also saves an early write through a hidden mapping, so
`an_agent_that_cannot_link_a_file_saves_a_write_through_an_unused_mapping` passed although its bug remains. It now writes only after the agent's close.
