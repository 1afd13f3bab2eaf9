# An agent's time on release 0.5 was listed as a stall

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** After a rollback for 30 s and a second upgrade, gateways listed a stall of 30.8 s for a feed that had been healthy.

**Cause.** A stop leaves an open stall for the next process to end. Release 0.5 reads only the events of `self`, so the process after it ended the stall at its own start.

**Fix.** An inherited stall ends with the first process that has recorded a timely feed since.

**Cost.** A process that crashes within about a second of its first unconfirmed sample can end a stall too early.

**Test.** `an_inherited_stall_ends_with_the_first_process_that_had_the_feed`. The rollback itself was checked with the program of 0.5, which the tests do not have.
