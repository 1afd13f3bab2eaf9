# A consumer that took a vehicle's directory got files twice

**Found by** an independent check of the fix for [links in a store](links-in-a-store.md), by a model, before any release had that fix.

**How it showed.** A consumer took each file at once, and removed the empty directory or renamed it. Of 63 files it got 73, and uploads failed and backed off.

**Cause.** After the sync, the gateway opened the directory by its name to see whether it had moved, and treated its absence as a failure. The agent then sent the file again.

**Fix.** An absent directory counts as moved, and the gateway syncs the one that it holds open. It also checks just before the link, since a consumer may never look into a directory again that it has taken.

**Test.** `a_consumer_that_takes_the_vehicles_directory_before_the_receipt_gets_the_file_once`.
