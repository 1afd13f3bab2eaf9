# A refused backlog filled the link

**Found by** an independent check of uploads, by a model.

**How it showed.** While S3 refused every write, a spool of 30 files of 3 MB sent 78, 64, 64, 64 and 64 MB in five minutes. 6fe6360 sent 39, 5, 3, 0 and 24.

**Cause.** Since [a failed file competes for a slot again after 60 s](failed-file-starved-behind-oversized-files.md), some file always did, and each turn began a new backoff.

**Fix.** A refused file gives way only to one that has never failed, and only one does so in each scan. Its next turn continues its backoff and its count of 13 attempts, so new recordings do not restart them.
A wait for space sends no content and has no limit, so it still gives way to failed files. The same case now sends 80, 66, 18, 4 and 2 MB; the first minutes include one turn for each file.

**Cost.** A file that has failed waits up to about 5 minutes for each three refused files ahead of it.

**Tests.** `refused_files_take_no_slots_from_each_other`.
