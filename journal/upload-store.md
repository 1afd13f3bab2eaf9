# Storing uploads

## Problem

An upload must resume on any node, never show a partial file and never replace a saved one. Nodes share only an object
store, and any of them may die at any step.

## Parts as objects

This is still the design on S3. A directory now [writes each byte once](#writing-each-byte-once).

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
a directory shows a temporary `name#1` beside the saved files. So in a directory, a file is staged under `.trenza/` and
published with `copy_if_not_exists`, a hard link.

| Option on S3 | Result |
| --- | --- |
| Stage, then `copy_if_not_exists` (release 0.1.0) | The copy is one UploadPartCopy, so files stopped at 5 GiB, and the store held three copies |
| A claim object for each name | Not built: a crash leaves a stale claim |
| **A multipart upload to the final key, completed with `If-None-Match: *`** | No copy and no limit of its own. 5.6 GB to SeaweedFS took 199 s with all three processes on 2 cores, and 78 MiB in the gateway |

object_store has no conditional completion, so a second client, whose connector adds the header, sends that one request.
The parts are hashed as they are written, and a mismatch aborts before completion. A test holds back
CreateMultipartUpload while another object takes the name. Adding that test broke the first one, with a file saved under
the wrong name. The store was not at fault: two SeaweedFS servers had met at sockets in `/tmp` that are named by port alone.

object_store does not sync by default; `with_fsync` does. Even then a receipt could follow a directory entry that another
attempt made and never synced, so the gateway syncs the directories again before every receipt.

A name that is taken by other content gets a suffix. Refusing it would leave a recurring `log.csv` on the vehicle for ever.

A crash test found that a killed node leaves a `00013#1` that object_store's listing hides, so it survived the deletion of
the parts. Local cleanup now removes the directory itself.

## Small files

A 4 KiB file cost five `fsync` calls: the staged file, its directory, the vehicle's directory twice, and the root. tokio
also started a thread for each waiting call, and each thread kept megabytes of the allocator's huge pages. The staged
name's sync and one of the two of the vehicle's directory were needless. They went together with a limit of 16 threads, so
the gain of each alone was not measured. For 10,000 files on 2 cores, alternating:

| | `trenza send` | Through the spool | Gateway's peak memory |
| --- | --- | --- | --- |
| Before | 6.8, 9.8, 10.5, 12.7, 12.8 s | 13.4, 16.7, 17.2 s | 89 to 250 MiB |
| After | 6.1, 6.3, 6.4, 6.9, 7.1 s | 9.5, 10.2, 10.2 s | 38 to 40 MiB |

Skipping the root's sync for a known vehicle was left out: a consumer may remove and recreate that directory.

## Power loss

Two virtual machines, whose disks dropped unsynced writes at each cut, ran a gateway and a vehicle. Three producers wrote
files of 1 byte to 9 MiB: one synced them into the spool, one did not, and one called `trenza send`.

| Build | Cuts: gateway, vehicle | Synced or sent files | Lost or damaged | Unsynced files | Saved empty |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 1, 1 | 11,691 | 0 | 3,874 | 38 |
| With `syncfs`; the disk capped at 1,500 operations a second, and each disk also filled | 6, 3 | 2,787 | 0 | 1,108 | 4 |

The empty files were those that the vehicle's own disk had lost. Without coverage, that would be every unsynced file of the
kernel's 30 s of write-back. The agent now calls `syncfs` once for each scan that finds newly finished files, which also
makes their names durable. An `fsync` before each upload was written first, and dropped: it misses the files that wait
behind the 64 in progress. The two rows do not measure this change, since files left within 2 s in both; a loop-device
test covers it.

A cut during the join of a 3 GB file left its 2.4 GB staged copy, and 2.3 GiB free. Nothing would have removed that copy, as
every attempt renews the directory's time. An assembly now holds a shared `flock` on the parts' directory, and one that
finds no other holder removes the staged files first. That upload then completed.

## Files that a power loss may have truncated

Syncing at the second scan left 2 s in which a cut emptied a file, and the empty file was then saved under its name.
inotify now starts the sync at the close or rename: a 100 kB file is logged after 1.7 ms (median of 200; at worst 9.2 ms).
No sync closes the window, and a file that is open at the cut has none. The agent must therefore know afterwards which
files it can vouch for.

| Option | Result |
| --- | --- |
| Distrust empty files | Misses a file cut at a write-back; blames files that are meant to be empty |
| A checkpoint time, compared with `ctime` | A half-written file keeps the timestamp of its last write-back, which precedes the checkpoint |
| An extended attribute on each file | Needs write access to another user's file |
| Keep doubtful files on the vehicle | Nobody looks there, and most of a cut recording is useful |
| Rename doubtful files at start | A rename can fail on a full disk, and then either blocks uploads or loses the mark |
| **A log of name, size and `mtime`; a suffix on the stored name of files without a record** | A failed write errs towards marking |

Only a power cycle makes a missing record suspicious, so a killed agent marks nothing. The boot ID shows a reboot, and the
kernel's disk sequence number a disk that lost power alone. A test machine then dropped unsynced writes with neither changing, by
mounting the same device again, so the mount's identity counts too. A file from after the boot is trusted only with a hardware clock,
because a clock that resumes from a saved time repeats the timestamps of the last minute. The cost is a false mark on a file
that its producer synced in the last milliseconds, or wrote while no agent ran around a reboot.

Four cuts then hit four producers: one synced, one renamed, one wrote in place, and one paused with its file open. Of 2,645 saved
files, 2,640 had their own names and were complete. Five were marked: four truncated ones, and one that its producer had synced.

Up to eight files get an `fsync` each, since `syncfs` also waits for a video recorder's dirty pages. Keeping whole `Metadata`
values in the listing took the agent to 33 MiB with 10,000 files; fingerprints take it to 28. The scan interval counted new
files too, which delayed the first of 10,000 by 4 s. It now counts those that are ready.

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

## A real boot

The package ran under systemd in a Debian 12 virtual machine, whose emulator was killed to cut the power. Four producers wrote
300 kB files: in place, by renaming, with a sync, and one that kept its file open. Over four cuts, 209 files were saved complete
under their names. The four open files were marked, and so was one complete file from the last moment before a cut.

A clean shutdown was the real problem. systemd stopped the agent at once and a recorder 3 s later, so that recorder's last
file was marked, as it would be every time.

| Option | Result |
| --- | --- |
| Tell operators to order each producer after the agent | The manual did; the default stayed wrong |
| A "clean stop" record from the agent | Unsafe: the power can fail after it, while producers still write |
| Start the agent before all services, and stop it after them | The network is down by then, so its connections would end without a close |
| **A unit that only syncs and logs, before `basic.target` and after it has stopped** | Files from the shutdown and the boot keep their names, and no clock is involved |

## A backlog of large files

The timings had used 10,000 small files or one large one. With 70 files of 20 MB in the spool, on 20 Mbit/s, eight took the agent's whole
budget and 56 queued for it. `trenza send` of 20 kB then timed out after 30 s, and a small spooled file was still waiting after 60 s.
Each sender now runs three large files at most, beside its small ones. Those two files take 0.2 and 1.2 s, and `trenza send` of 3 MB takes 5.3 s.
The cost shows only on loopback, in one run each: 300 files of 1.1 MB took 3.7 s instead of 1.7 s, and 40 of 25 MB 6.5 s instead of 5.0 s.
With four, the spool and one command would fill the budget again.

Other inputs that had not been tried showed no such gap: 1,000 forwards connect in 0.8 s, 1,000 UDP sources cost no more time for each
datagram than one, and 60,000 spooled files take 53 s and 66 MiB. `trenza cert` takes 70 ms with any number of certificates, nearly all
of it in the cryptography library's entropy source.

## A receipt must cover the present content

Size and mtime missed a restored mtime, a write through a mapping and a rename over the path, and the spool then deleted unsaved content.

| Option | Result |
| --- | --- |
| Compare the ctime too | Misses a write to a mapped page that is already dirty; `chmod` and the agent's own rename change it |
| Hold a read lease for the whole upload | Blocks a producer's `open`, and `trenza send` may not own the file |
| **Hash again after the receipt, with the ctime constant meanwhile** | One more read on the vehicle, and 0.7 ms of hashing for each MiB |

A new ctime also causes a check before the last chunk, so that the outdated version does not take the file's name.

## Recognizing the store

After an unmount, the gateway gave receipts from the bare mount point. An open descriptor would prevent the unmount and not survive a
restart. A marker alone breaks the promise that `.trenza/` may be deleted, and the directory's inode and birth time alone refuse a
store that was copied to a larger disk. The state directory therefore records both, and either restores the other.

A gateway with a new state directory still adopted a bare mount point, which looks exactly like a new store. Requiring an initialized store would break every
existing configuration's first start. It now uses the evidence that outlives its state: `/etc/fstab`, and an extended attribute that a gateway sets on the mount point when it sees
the store unmounted. A file there would appear to the store's consumers. [receipts-from-a-bare-mount-point.md](receipts-from-a-bare-mount-point.md) has the later rule for a mount that is in neither.

## Writing each byte once

Uploads were the gateway's largest cost, and 800 of them took 913 MiB. The floor is 0.67 ms for the hash of a MiB and 0.41 ms for its
synced write. A C program compared ways to write 32 files in turn, with a sync after each MiB, on a busy machine (CPU ms for each MiB, two runs):

| Write size | Buffered | Buffered, then `POSIX_FADV_DONTNEED` | `O_DIRECT` |
| --- | --- | --- | --- |
| 64 KiB | 4.3, 0.7 | 0.9, 0.8 | 1.4, 1.0 |
| 128 KiB | 4.1, 1.9 | **0.8, 1.3** | 0.8, 0.7 |
| 1 MiB | 4.1, 4.7 | 0.7, 0.7 | 0.4, 0.3 |

Growing the page cache cost more than everything else. `O_DIRECT` clearly wins only with the large buffers that were the problem.

One file is now shared by all attempts, and a paused gateway may hold bytes that differ, from a file that changed at the sender.

| Protection against it | Result |
| --- | --- |
| A new file for each attempt | Each reconnection copies everything so far |
| Rename before and after each write | No lock, but two renames for each write, and a copy after a crash inside one |
| **`flock` for each write, and a random name that a takeover replaces** | A crash frees the lock. Only a pause inside a write costs a copy, after 2 s |

The name also holds the hash state, so a checkpoint is one sync and one rename. Joining parts had verified the stored bytes as a side
effect. Reading back from the disk costs 0.35 ms for each MiB and doubles the disk's traffic, so it was first done, with a CRC, only after a resumption
or a foreign ctime. That gave a receipt after a foreign write within one of the gateway's own, a write through a mapping, or damage below the file system, and
the damage test had been weakened to pass. Every large file is now read back. For 128 files of 4 MiB on ext4, four alternating runs on a busy machine took 3.91 to 3.93 ms
of the gateway's CPU time for each MiB before, and 4.18, 4.24, 4.38 and 5.29 after. The table below predates this.

The stream is now read on its worker, which wakes a store thread for each 128 KiB instead of each packet. The store's threads are
`SCHED_BATCH` with nice 10. Alternating runs of the [measurements of uploads](results-of-earlier-releases.md#time-and-memory-of-uploads):

| | Version 1 | Now |
| --- | --- | --- |
| 800 uploads: gateway's CPU ms for each MiB | 13.8, 10.2, 9.7 | 8.1, 7.1, 7.5 |
| Peak memory | 913 MiB | 111 MiB |
| Feeds' p99.9 age, ms | 80.1, 10.6, 9.8 | 4.1, 3.9, 5.9 |
| 10,000 small files by `trenza send`, s | 2.1, 3.4, 2.8 | 4.8, 4.9, 4.5 |
| The same through the spool, s | 7.3, 7.1, 6.5 | 8.9, 7.7, 7.9 |

With the new store but the stream still read on another thread, one run of a development build on a busy machine gave 9.7 ms and 216 MiB.
The priority was not measured alone. The store's threads take twice the floor; the other 5.3 ms are mostly the transport's.

Small files became slower. Mixing old and new programs put about 0.5 s on the sender's second hash and the rest on the gateway. Two guesses
were wrong: neither 64 store threads nor the normal priority helped. Single runs on that busy disk varied from 4 to 15 s, so these are weak
results. A vehicle's concurrent uploads now share their directory syncs. The following runs came after that change, alternating on a busy
machine, with a development build on the new side. The small files had a new journaled ext4 image for each run; the quiet machine's runs were not repeated.

| Seconds | Version 1 | Now |
| --- | --- | --- |
| 10,000 small files by `trenza send` | 5.1, 6.3, 8.4 | 4.8, 4.2, 6.2 |
| 500 MB by `trenza send` | 9.3, 6.9, 6.0 | 2.5, 2.3, 2.6 |
| 500 MB through the spool | 8.8, 10.4, 6.8 | 4.3, 3.6, 4.6 |

## Past the page cache

With 145 vehicles, the store's threads took 0.15 cores, of which the hash was 0.04. Reading the finished files back filled the page cache, and took another 0.4 cores
while it lasted. A second C program, with preallocated files and a sync for each MiB, gave these CPU ms for each MiB on a quiet machine:

| | Buffered, 128 KiB | Direct, 128 KiB | **256 KiB** | 512 KiB | 1 MiB |
| --- | --- | --- | --- | --- | --- |
| Write | 0.49 | 0.47 | 0.27 | 0.16 | 0.11 |
| Read back | 0.13 | 0.04 | 0.04 | 0.04 | 0.04 |

Each chunk also costs a wake-up, an `open` and a lock. 512 KiB would save another 1% of the gateway, for up to 475 MiB more in the fleet. Blocks are copied
to an aligned buffer, since pinning 32 separate blocks would presumably cost as much. [gateway-cost.md](gateway-cost.md#other-designs) has the gain.

It has a cost. On four machines, 800 slow uploads took 190 to 196 MiB instead of 118 to 129, and 2.4 to 3.0 ms of the store's time for each MiB instead of 3.1 to 3.9. The feeds' p99.9 age on the
shared cores was 22, 24, 28 and 18 ms against 19, 14, 35 and 17, which these runs, with 200 agents on six cores, cannot tell apart.

## Small files again

On a machine's own disk, 10,000 small files still took 6.6 and 7.3 s against the first release's 3.2 to 3.5, and later, under a profiler, 11.2 against 12.5. In a profile, the store's threads spun on the staging
directory's lock, whose holder was in ext4's `recently_deleted`: without a journal, ext4 examines every inode that an earlier run has freed. With a new file system for each
run, the times are 3.4 to 4.0 s against 4.9 to 7.0. In memory, the spool remains 0.9 to 1.4 s slower than the release's, presumably for its second hash and its further steps on blocking threads.
The agent had grown to 30 to 34 MiB with those files; a scan now builds one table fewer, which gives 28 to 30.

## A small store

Twenty 30 MB uploads filled a 300 MB store with parts, and none could complete. A limit on concurrent uploads would need the store's size
and a coordinator. `fallocate` makes the file system the coordinator, and a waiting upload sends no content. Its cost is that a vehicle without
coverage holds space that it has not used, so idle uploads lose their reservations. They could then block each other again, so
the smallest are deleted as a last resort.

## Parallel requests on S3

One request at a time gave 5.7 MiB/s at 100 ms of latency. Writing once would need 5 MiB of memory for each upload, or 4 GB a node, and S3
requires a new multipart upload after a 409, which the vehicle would then have to send again. The parts therefore stay, and both phases overlap their requests.
A 128 MiB file went from 5.8 MiB/s (one run) to 34.3 and 35.0, with an unoptimized S3 client.
The first measurements showed no gain, because SeaweedFS stalls writes for 15 s after it starts.

## Why S3 still gets each byte twice

A byte is written once only if it goes straight into a multipart upload of the final key. Every segment but the last then needs 5 MiB, and so does the source
of an UploadPartCopy, so S3 cannot join the 1 MiB parts itself. None of these was built:

| Design | What it loses |
| --- | --- |
| Collect each segment in memory | The peak's 1,900 uploads would hold 4.6 GiB on average, and the gateways may use 3. An upload would resume up to 26 s back at 1.6 Mbit/s, and 160 s at 256 kbit/s |
| Collect it on the gateway's disk | The same on another node, and each byte is still written twice |
| Only fast uploads, within the node's present 192 MiB | That holds 38 segments, so on three nodes under a quarter of the peak's bytes would be written once. It needs a second stored format beside the parts |

In all three, the upload is bound to its key. If another file takes the name meanwhile, or S3 answers the completion with 409, the vehicle must send the whole file again, because
the segments of an unfinished multipart upload cannot be read. The second write stays within the data center, and a vehicle's bytes cost more.
