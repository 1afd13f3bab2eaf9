# Storing uploads

## Problem

An upload must resume on any node, never show a partial file and never replace a saved one. Nodes share only an object
store, and any of them may die at any step.

## Parts as objects

| Option | Why not |
| --- | --- |
| Append to a temporary file | S3 has no append |
| Resume a native multipart upload | object_store offers that for S3 but not for a directory, and cannot list its parts. Its 5 MiB minimum is 40 s of a 1 Mbit/s link. The hash of the whole would need a second pass anyway |
| **One object for each MiB, joined at the end** | Writes everything twice |

The parts' prefix is a hash of the name and the content's hash, so two nodes that receive the same upload write the same
bytes to the same keys, and need no lock. Joining reads the parts back, so the hash also covers what the store did to them.
Of 9.2 s for a 1 GB file on loopback, about 1 s was the sender's hash, 5.5 s the transfer and 2.5 s the join. The join is
small beside the 400 s that the file takes at 20 Mbit/s.

## Publishing without overwriting

Reading object_store's source ruled out two shortcuts. Completing a multipart upload always overwrites. A direct put to
a directory shows a temporary `name#1` beside the saved files. So a file is staged under `.trenza/` and published with
`copy_if_not_exists`: a hard link locally, a conditional multipart copy on S3. That copy has one part, hence the 5 GiB
limit on S3. A claim object for each name would lift the limit, at the price of stale claims after crashes.

object_store does not sync by default; `with_fsync` does. Even then a receipt could follow a directory entry that another
attempt made and never synced, so the gateway syncs the directories again before every receipt.

A name that is taken by other content gets a suffix. Refusing it would leave a recurring `log.csv` on the vehicle for ever.

A crash test found that a killed node leaves a `00013#1` that object_store's listing hides, so it survived the deletion of
the parts. Local cleanup now removes the directory itself.

## `trenza send` reads the file itself

Passing a path to the agent would let any user of the socket upload the agent's private key, and would fail for files that
the agent cannot read. The command therefore speaks the upload protocol, and the agent only relays it. The command then
also survives a restart of the agent. The spool uses the same code through the same socket.

## Files that are still being written

A quiet period is not enough: a writer may pause for longer, and would then write into a deleted file. inotify's
`IN_CLOSE_WRITE` misses files that were there before the agent started. The kernel refuses a read lease while any process
has the file open for writing, which is exactly the question. It needs ownership or `CAP_LEASE`; without them the file stays.

Checking and then unlinking could still delete a file that was renamed over the saved one in between. The agent moves
the file to a private directory first, checks it there, and moves it back if it is not the one that was saved.

The pause between scans was first 50 times the last scan's duration, to bound its CPU use. On a busy machine one slow scan
of an almost empty directory then stopped uploads for over 30 s. It now depends on the number of files.
