# A blocked mount kept a gateway from its restored store

**Found by** an independent check of uploads, by a model.

**How it showed.** After a mount had hung, `umount -l`, a restore and `trenza store adopt` had no effect until the gateway's restart.

**Cause.** A thread stayed blocked in the former mount, with the store's lock. The others, and the task that watches the path, were or would have been blocked too.

**Fix.** While a store has been silent for 30 s, a new thread opens its path, again at each change of the mounts or of the known IDs. If that answers, the store gets new threads and locks, and the former ones give no receipt.
The successor counts generations under a new marker, because a blocked write may still reach the former file.

Finer locks were rejected: nearly every call can block, and the threads run out anyway. Reopening on a timer would add blocked threads for as long as an outage lasts.

**Cost.** The blocked threads stay until their calls return.

**Test.** `a_store_that_blocks_is_reported_and_its_adopted_copy_is_used`.
