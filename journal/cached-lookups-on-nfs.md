# Cached lookups on NFS gave receipts from a moved store

**Found by** an independent check of the operator's tools, by a model, with the NFS server and clients of Linux 6.1 in a virtual machine.

**How it showed.** An operator renamed the store on one node, as the manual allows. Another gateway saved files in the old directory for 22 s more, with receipts. The copy lacked them, so 42 of 52 confirmed files were lost (48 of 59 with NFSv3).
A gateway's first start also made its peer refuse the store for 28 s, as "an earlier state".

**Cause.** The client keeps each lookup, positive or negative, while the parent's change attribute looks the same (`nfs_check_verifier` in `fs/nfs/dir.c` of Linux 6.12), and reads that attribute only every 30 to 60 s.
An open for reading revalidates only its last component, and a file handle follows a rename. So the path led to the old directory, and a peer's new generation file stayed absent.

| Option | Result |
| --- | --- |
| Require `lookupcache=none`, or stopped gateways | It passes, but the default mount would still lose files |
| Open each ancestor for reading | It needs read permission, and does nothing with `nocto` (`nfs_lookup_verify_inode`). Kept for kernels without `statx` |
| **`statx` with `AT_STATX_FORCE_SYNC` on each directory before a lookup in it** | `nfs_getattr` asks the server, and a new change attribute invalidates the directory's entries |

**Fix.** `RootDirectory` and `OpenDirectory` revalidate each directory of a path, also through symbolic links. By reading the code, four more decisions rested on the cache, and no longer do:

- whether a consumer has moved a vehicle's directory during an upload;
- whether another gateway has parts of a file, which were otherwise sent again;
- whether another gateway has taken an unfinished file over, before each write;
- whether another gateway's upload is idle, or it has saved a file lately, by a cached mtime.

Both scripts now pass with NFSv3 and NFSv4.2: no receipt after the rename, and no refusal.

**Cost.** Three system calls for each directory of a path, of which one is a GETATTR on NFS, and one more for each write. With NFSv4.2 and the [new reservations](uploads-reserved-nothing-on-nfs.md), a file of 1 kB
takes 67 requests instead of 29, and one of 16 MiB 483 instead of 356. A server whose change attribute is a coarse time can still hide a second change within one clock tick from every client.

**Tests.** `directory_store::nfs`. The test machines' kernel has no NFS, so a FUSE server in the test models that cache.
