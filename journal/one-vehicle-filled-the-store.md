# One vehicle filled the store

**Found by** an independent check of uploads, by a model; it was a documented limit.

**How it showed.** One vehicle's files, or its reservations, took the whole directory store, and no other vehicle's file was saved.

**Fix.** A vehicle may add a file only if what it holds already, in saved files and active uploads, is no more than what stays free. The same applies to inodes, beyond 64 files.
The rule needs no number from the operator and no shared account, since the disk is the account: one vehicle gets half of the free space, and n equal ones n/(n+1) of it. A refused upload waits, or fails, as in a full store, and the file stays on the vehicle.
A reservation's margin of 4 MiB is now at most a sixteenth of the disk; a 3 MB file used to need 6 MB.

A vehicle's directory is listed only when the free space has fallen halfway to what it held at the last listing, which also covers other nodes' additions. A disk that is under half full is never listed.

**Other options.** A fixed reserve of a tenth leaves no room for an ordinary file in a small store. Counting the new file as held would keep any file over half of the free space out for good. A quota needs a number that has no safe default.

**Costs.** A store with a single vehicle and no consumer stops at half of its disk. In a store that is nearly full, vehicles with many files wait while others continue.

**Limits.** A vehicle that holds nothing may send any file that fits, so one file can still take a store with under 64 GiB free. Files that a consumer moves elsewhere on the same disk count for nobody. S3 reports no free space.

**Tests.** `one_vehicle_leaves_space_and_inodes_for_another`.

An independent check, by a model, agrees with the first limit. When the file arrives, the gateway cannot know whether a second vehicle will follow, and it may not delete the file after its receipt. Leaving room for any later file
thus means refusing a lone recording that fits, for good. A cap of one half would only move the case to two files.

The two errors exclude each other. Whatever fraction f of the free space one file may take, a later file larger than the rest is refused, and so is a lone file larger than f. The first loses nothing and ends with a removal; the second lasts until the disk is replaced.
An independent check of the upgrade, by a model, met the present rule's cost: a vehicle that had filled 60% of a store under 6fe6360 could add no file. The changelog's upgrade table now has that case.

## Counting the incoming file

The hole outweighs the refused recording, which stays on its vehicle. A vehicle's bytes with the new file may now be at most three times those that stay free, so f is 3/4.
One half would refuse a lone file of 70% of the free space, which worked before, and 5/6 would admit the 7 MB file that blocked a 3 MB one in an 8 MiB store (`store_filled_by_one_file`).
A file that exceeded the free space used to skip the share, and could then take the space of idle uploads; it no longer does.

That refused, for good, a recording of 3,800 MiB that c840116 had saved in a store of 3,864 MiB. The reserve now ends at 48 MiB, which keeps reports flowing; another vehicle's recording then waits for the consumer.
