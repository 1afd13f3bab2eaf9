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
