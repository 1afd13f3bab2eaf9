# A gateway wrote a generation's time for ever

**Found by** an independent check of the operator's tools, by a model. After a consumer had removed the store's empty directories, a store thread repeated `setxattr`, and no upload was saved.

**Cause.** The gateway repeats that write if the markers' directory has changed meanwhile. Without that directory it compared the root's ctime, which the write itself renews.

**Fix.** It reads only the markers' directory, and stops if that is absent. There is no cost.

**Test.** `the_store_may_be_emptied_while_a_gateway_begins_a_generation`.
