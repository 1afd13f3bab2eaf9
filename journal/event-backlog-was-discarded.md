# A gateway discarded a fleet's backlog of events

**Found by** an independent check of limits, by a model.

**How it showed.** A gateway started without `events.db`, and 300 vehicles sent 6,000 events each. It lost 27 to 31% of them without a warning, and its cursors said that it had all.

**Cause.** Only each vehicle's rate was limited. The buffer dropped records beyond 100,000, and kept their cursors.

**Fix.** A copy from a vehicle or a peer waits while half of the buffer is filled. The other half is for events that exist only on this node.
The answer still precedes the write: a record and its cursor are in one transaction, and a vehicle asks for the cursors again on each stream, so a crash only repeats the copy.
Answering after the write would add the write delay of 1 s to each batch of 64 events. A transaction now copies pointers under the buffer's lock, not 100,000 records.

**Cost.** While its file is unusable and the buffer is filled, a gateway lists no new event of a vehicle, apart from the stalls in its reports.

**Test.** `a_backlog_waits_for_the_disk`.
