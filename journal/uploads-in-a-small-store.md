# Uploads in a small store

Found by an independent check of uploads, by a model; the shortage of inodes was known.

| Effect | Cause | Fix | Test |
| --- | --- | --- | --- |
| Two uploads deleted each other for ever during a read-back of over 20 s | Idleness is the file's mtime, which reads do not renew | The reader renews it every 2 s | `a_slow_read_back_renews_the_mtime` |
| The same on a 46 kbit/s uplink | A write followed each 128 KiB | After 6 s, any whole 8 KiB blocks are written | `a_slow_upload_is_written_before_it_looks_idle` |
| On XFS, an upload could not resume | `fallocate` needs free space even for an allocated range | Only the missing range is allocated | `a_resumed_upload_does_not_allocate_its_reservation_again` |
| After a restart, a file failed at once in a store that was just filled | Only its own vehicle's directory showed activity | Every vehicle's does | `an_upload_waits_for_the_space_of_a_file_that_another_vehicle_saved_before_the_start` |
| With 22 inodes, all of 16 uploads failed | Waiting uploads took the inodes that the others needed to publish | An upload creates nothing until it fits and 8 inodes are free; publication waits for space; idle uploads give up inodes | `uploads_that_together_exceed_the_inodes_complete_a_few_at_a_time` |

Keeping activity in memory would not reach the other nodes. The cost is unaligned, buffered writes for uploads under 175 kbit/s, and a
listing of the store's root every 2 s while it is full.

## One vehicle could fill the store

This argument was later [shown to be wrong](one-vehicle-filled-the-store.md).

A stolen key can upload until the store is full, or hold reservations with 8 KiB every 20 s. No rule in the gateway separates that from a
vehicle that returns with a week of recordings, or from one on a weak link, and a file may be as large as the store. A limit needs a number that only the
operator knows, and an account of saved files that consumers move away and that nodes would have to share. A cap on reservations alone leaves the same
attack with real bytes. Nothing is lost meanwhile: other vehicles keep their files and their feeds, and revoking the key ends it.

An independent check, by a model, agrees that only a quota from the operator can limit saved files, and that nothing confirmed is lost. Revoking the key does not free what was saved, though, and
reservations need no attacker: one vehicle at 20 kB/s, with a 44 MiB file for a 64 MiB disk, kept another's 8 MiB file out for the whole 60 s that it waited.

## A timeout on a saturated machine

`uploads_that_together_exceed_the_store_complete_a_few_at_a_time` once passed its 30 s with 42 test threads on three cores. It takes 6 s alone, and took 26 s beside 24 busy loops on three cores. By `schedstat`, the store's threads then ran for 0.3 s and waited for a core for 29 s in all.
At the nice value of the other processes they waited for 3.5 s, and the test took 18 s. They yield to feeds by design, so neither the gateway nor the test was changed.
