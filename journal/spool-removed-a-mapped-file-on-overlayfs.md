# The spool removed a mapped file on overlayfs

**Found by** an independent check of uploads, by a model.

**How it showed.** A producer mapped its file, closed the descriptor and paused. The half-written file was saved and removed, and later writes were lost.

**Cause.** The agent asks for a read lease, which the kernel refuses while an inode has a writer. On overlayfs, the lease is on the overlay's inode, and
the mapping holds the upper layer's. Elsewhere a writable mapping does make the lease fail. The lease is tested after the move to `.trenza-removing`, where no
producer opens the file, so the suspected loss of a mapped write after the last hash needs overlayfs too.

**Fix.** On overlayfs, the agent also searches `/proc/*/maps` for a shared mapping. It maps the file itself to learn the device and inode that the kernel prints.
It also maps the first 16 MiB and asks its own `pagemap` whether a page is mapped twice, which needs no privilege and finds processes in other PID namespaces.
If it may not read the mappings of a process of the file's owner, a file with a hole fails and stays: its producer may have sized it and touched no page yet.

**The first fix had two regressions**, which another independent check, by a model, found. It failed every file whose owner had an unreadable process, so the
packaged agent uploaded nothing on an overlay root. It also searched `/proc` five times for each file: beside 300 processes, 454 small files took 60 s and 88 s of CPU.
Files now share a search for 250 ms, and 1,000 take 8 s and 3 s of CPU (0.7 s without any search). A removal waits for a search that began after the move.

**A third regression**, from a later check by a model: an agent with `CAP_LEASE` from `setcap` uploaded nothing, because a file capability makes a process non-dumpable, and its `pagemap` then belongs to root.
The agent now makes itself dumpable for that one `open`, as it always is with an ambient capability. Skipping the page test would have removed mapped files.

**Other options.** The upper directory cannot be reached from a container. `pagemap` alone shows only the pages that the producer has touched. Uploading a doubtful file and keeping it would fill the disk. Refusing overlayfs
would stop every agent in a container without a volume.

**Costs.** Up to four searches a second, and 250 ms more for each removal. A reader's mapping delays the upload too.

**A mapping that cannot be seen.** A mapping holds the directory entry by which its file was opened, that entry holds its parent, and inotify reports a directory's deletion only when nothing holds it. Before the removal, the agent therefore moves the
file into a new directory, links it back, and deletes that directory. Until the event arrives, the file stays in `.trenza-removing`, without an upload slot; then it is hashed again, and uploaded again if it has changed. This needs no access to any process.
A reader delays the removal too, and with it a later file of the same name. Doing this before the upload would also keep the first version from taking the name, but a `tail -f` would then hold up the upload itself.

**A restart** ended that wait, and later writes were lost. An independent check, by a model, noticed that the deleted directory holds `.trenza-removing` in turn. A start that finds files there now replaces the directory, deletes the old one
inside the new one, and restores the files once that deletion is reported (`a_write_through_a_mapping_that_outlasts_the_agent_is_saved`). The check agrees with the next paragraph: without a link, the only way to release the entry deletes the data.

**Still open.** The link needs the agent to own the file or be allowed to write it (`fs.protected_hardlinks`). Without a link, the agent's own descriptor would hold the entry. Keeping every such file
would keep all of them, since the packaged agent can read no producer's mappings, and fill the disk. In those cases, a mapping is missed if its process is hidden or unreadable, it has no page of the first 16 MiB present, and the file has no hole (or the process is hidden, or not the owner).
With a link, the name is [now kept for the finished version](unfinished-mapped-file-took-its-name.md).

**Tests.** `power_loss::overlayfs`.

An independent check, by a model, read `files_share_the_search_of_the_mappings`, whose bound of 600 is the only one in the history. Without sharing, two searches precede each receipt and three follow, and with 64 slots at least 136 removals
precede the last receipt: over 800. The test thus catches the regression that it names, but would not catch a single unshared search for each file.
