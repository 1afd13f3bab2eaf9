# Concurrent starts left an earlier generation time

**Found by** an independent check of stores, by a model, in the code. 166 joint restarts did not show it; a delayed `setxattr` does.

**How it showed.** After the deletion of `.trenza/gateways`, one gateway refused the store as an earlier state of itself.

**Cause.** Another gateway had replaced its time in `user.trenza.generation_time` with an earlier one.

**Fix.** After its write, a gateway reads the ctime of the generations' directory again, and writes that if it is later. A file server's cached attributes can still conceal the later time.

**Test.** `the_markers_may_be_deleted_after_two_gateways_have_started_concurrently`.
