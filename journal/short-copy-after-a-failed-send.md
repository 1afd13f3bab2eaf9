# A short copy took the file's name after `trenza send` had failed

**Found by** an independent check of uploads, by a model. A file grew while its gateway was paused, or while S3 answered 503. The command failed, and the gateway later saved the first 4,000 of 8,000 bytes under the file's own name.

**Cause.** With all of the content, the store finished without the sender. It neither watched for the stream's reset nor waited for the vehicle after a pause.

**Fix.** Before each link or conditional request that gives a file its name, the store asks the stream's worker. That refuses once the stream has failed, and after a pause first waits up to 5 s for the vehicle.
The S3 client repeats requests itself, so its HTTP service asks too, through a task-local value: `complete_multipart` takes no options.

| Considered, by reasoning | Why not |
| --- | --- |
| A pause guard only before the content is read | It misses the retries, and the assembly of a large file |
| Cancelling the store's task at the reset | That could cut off a request's body, or fall between a link and its sync |
| A guard on the store's threads | They must not take the worker's lock or use its descriptors |

**Cost.** One exchange between two threads for each file, and two on S3; not benchmarked. A complete file whose connection ends before it has its name now needs another attempt, which sends a file of up to 1 MiB again.

**Not covered.** A change whose reset has not reached the gateway when the last write begins, as when coverage ends just after the content. A further round trip would only move that window.
The copy is then the whole file as it was when its last byte was sent.

**Tests.** `a_gateway_that_resumes_saves_no_copy_of_a_file_that_has_grown` and `s3_retries_save_no_copy_of_a_file_that_has_grown`.

**An independent check, by a model,** agrees that no exchange closes that window: the file can change after the sender's last message, and the gateway cannot tell that run from one without a change.
A further round trip would cover a reset that a loss of coverage delays, but not a change during the write itself.
Removing the copy after a late reset is unsafe: another attempt with the same name and content may have a receipt for it.

The promise that no truncated copy is saved therefore still fails in this case, and a narrower sentence does not fix it.
It is a known issue, and `s3_saves_no_copy_of_a_file_that_grows_during_the_last_write` is expected to fail.

**Why no protocol passes that test.** Some last request gives the file its name, and the gateway must send it for a file that never changes. The test changes the file while that request is in transit, so it is sent in that run too, and S3 executes it.
An abort, as of a multipart upload, can arrive later than it. That leaves a deletion afterwards, or a command that reports success. A consumer may have read the object before the deletion, and another node may have given a receipt for it.
Success would be the wrong answer for a file whose present content is not saved.

## Reruns never saved a large file

**Found by** an independent check of uploads, by a model; the check of the sender caused it. With 32 MiB, S3 behind 2 MiB/s and `--timeout-s 20`, seven runs in 241 s saved nothing.

**Cause.** The abandoned attempt kept the rerun waiting until it had copied every segment, and then discarded them.

**Fix.** A waiting sender verifies its file and begins an attempt at least every 2 s. The next one for the same name and content, within 4 s, now passes the abandoned attempt's check. That case gets its receipt in the fourth run, after 101 s.

**Cost.** A large file that has no sender any more fails 4 s later.

**Test.** `s3_completes_an_abandoned_assembly_for_a_rerun_of_send`.

## Reruns after a pause never saved it either

**Found by** an independent check of the store fixes, by a model: 8 MiB, S3 behind 1 MiB/s, `--timeout-s 10` and 15 s between runs. 6fe6360 saves that file.

**Cause.** The gateway aborted the finished assembly unless a rerun arrived within 4 s.

**Fix.** It checks the sender before it sends any completion request. If that fails, it keeps the multipart ID and the segments' IDs in memory, for the next attempt with that vehicle, name and content. An expired assembly is repeated.

**Cost.** One more check for each large file. Up to 64 incomplete multipart uploads for each run of a node stay until the lifecycle rule aborts them. Another node, or a restarted one, repeats the assembly once.

**Test.** `s3_keeps_an_abandoned_assembly_for_a_delayed_rerun_of_send`.

**Still open,** from an independent check of this fix, by a model. The completion request checks the sender again, up to 2 s later, and a failure there discards the assembly. The next run repeats it and saves the file
(`s3_keeps_an_assembly_whose_rerun_ends_between_the_sender_checks`). Keeping it there too was not tried: that check also precedes each retry, when S3 may already have received a completion.
