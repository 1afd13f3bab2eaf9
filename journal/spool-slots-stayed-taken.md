# Large files kept the spool's slots

**Found by** independent checks of uploads, by models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A file that was closed late waited 5 minutes behind three that exceed the store | Refused files gave way only to one that had never had a slot, and it had had one while it was open | They give way to any finished file that has not failed | `a_file_that_is_closed_late_takes_the_slot_of_one_that_exceeds_the_store` |
| Three files that waited for space kept out one that fitted, while any upload was active | A wait for space ends as an interruption, which counted as no refusal | One such wait, of 20 s, counts | `files_that_wait_for_space_give_their_slots_to_one_that_fits` |

The agent recognizes the wait by its reason, which gateways of 6fe6360 send too; their agents could not parse a new kind of failure. Counting every interruption would reorder files at each restart of a gateway.
