# A failed store was reported as available

**Found by** an independent check of uploads, by a model.

**How it showed.** With S3 refusing connections or answering 403, and with a read-only, full or hung disk, every upload failed while `trenza_upload_store_unavailable` was 0.

**Cause.** Only a failure to open a directory was recorded.

**Fix.** A store is available only with three kinds of evidence.

| Evidence | Directory | S3 |
| --- | --- | --- |
| A probe that only reads has succeeded | `statfs` each second, and the complete check every 10 s | A listing every 10 s |
| It is recent | A thread of its own counts 30 s without a probe or any I/O | The probe times out after 10 s |
| No upload has failed since the last write | A saved file clears that, or a generation 60 s later | A saved file, or an empty object 60 s later |

A periodic write was rejected. On a frozen disk it blocks a thread that even SIGKILL does not end, and in a versioned bucket it adds versions for ever. A frozen disk, or a bucket that refuses only writes, therefore shows at the first upload.
Free space alone was rejected too: vehicles are refused at their shares, long before the disk is full. A taken name, and a large file while a quarter of the disk is free, are no failure of the store.

**Cost.** One thread, and six listings a minute for each gateway on S3.

**Test.** `uploads::directory_store::availability`, `a_bucket_that_refuses_or_ignores_requests_is_unavailable_without_an_upload`, `every_fault_shows_until_evidence_of_its_end`.
