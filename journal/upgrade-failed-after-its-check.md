# An upgrade passed its check, and then hung or exited

**Found by** an independent check of connectors, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On a frozen state disk, all streams stopped until the thaw | A start writes there, and the check did not | The check creates a file there, so the old program serves until it can |
| With 32 `workers` instead of one, the new program ran out of descriptors and reset 800 connections | The check did not know the running process's use | It gets that, and requires descriptors and threads for the further workers |

Making the start's writes asynchronous would not suffice, since an `execve` also waits for each thread of the old program that the disk blocks.

**Cost.** A freeze that begins in the 100 ms between the check and the start is still not caught. A running connector of 0.5 does not state its use, so its workers are not checked.

**Tests.** `an_upgrade_waits_for_a_frozen_state_disk_before_it_stops_serving`, `more_workers_than_the_descriptors_allow_are_refused`.
