# A snapshot passed for the store within 10 s of a receipt

**Found by** an independent check of uploads, by a model.

**How it showed.** A store's disk was cloned, saved five more files, and failed a second later. The gateway accepted the clone, which lacked all five.

**Cause.** The generation that tells a snapshot from the store followed receipts by up to 10 s.

**Fix.** Each receipt waits for a complete check and a generation that began after its file was durable. The timer and the flush at a stop are gone.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How many syncs? | Two, shared by all waiting uploads: the counter and the record are both overwritten in place | The former six, with directory syncs and a rename |
| Where is the recorded number? | In 20 digits at the start of the record | A second file, which a full state disk could not create at the upgrade |
| The record cannot be written | No receipt, and no further file is published | A receipt with a warning, after which a restart accepts the snapshot |
| Other uploads during the syncs | They read a published copy of the state | They would wait for its lock at each access |

The record is now written so often that it would have overwritten a concurrent `trenza store adopt`, so an update never replaces a later pin.
The first form compared that pin with the new record instead of the loaded one. An independent check, by a model, found that a gateway could then not change to a store of a lower epoch (`a_gateway_can_change_to_a_store_of_a_lower_epoch`).

**Cost.** Two more syncs in the latency of each receipt, one of them on the state disk. A gateway whose state disk fails now refuses uploads at once, as it did after its next start.
With four vehicles and 2,000 files of 2 kB on three cores of a busy machine, alternating runs saved 1,375, 477 and 372 files a second before, and 740, 503 and 386 after. One `trenza send` took 23, 26 and 54 ms before, and 31, 35 and 47 ms after.

**Test.** `a_snapshot_from_before_a_receipt_is_refused_after_an_immediate_crash`, `the_generation_of_a_receipt_survives_a_power_loss_of_both_disks`.
