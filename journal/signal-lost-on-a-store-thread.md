# A signal lost on a thread of the store

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A paused gateway with a directory store ignored 4 of 50 SIGTERM signals.

**Cause.** The store's threads have their own descriptor table. tokio's handler ran on one, and its write to the runtime failed with `EBADF`.

**Fix.** Those threads block all signals. 0 of 50 are lost.

**Cost.** None.

**Tests.** `sigterm_is_not_lost_on_a_thread_of_the_store`.
