# Uploads reserved no space on NFS

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Six files of 16 MiB were all admitted to a store of 40 MiB, filled it, and deleted each other's parts. They took 174 s with NFSv4.2 and 192 s with NFSv3, against 37 s without NFS.

**Cause.** Linux's NFS client refuses `FALLOC_FL_KEEP_SIZE`, and the store took that for success.

| Option | Result |
| --- | --- |
| `fallocate` with mode 0 | Not built: only NFSv4.2 has it |
| Write zeros | Not built: it doubles the writes, and reserves nothing with compression |
| Count in each process | Not built: other gateways' uploads would be missing |
| **Give the file its final length, and subtract all unwritten bytes from the free space** | Chosen. Every node sees the length, and the release of an idle upload's reservation already truncates it |

The same files now take 36 s and 33 s, and none is deleted.

**Cost.** A listing of all unfinished uploads, after each 64th of the unreserved space or each minute with an admission, and twice in 2 s while an upload waits.
The file system does not enforce such a reservation against other programs, or a gateway of release 0.5.

**Test.** `uploads_do_not_fill_a_store_that_cannot_allocate_space_in_advance`.
