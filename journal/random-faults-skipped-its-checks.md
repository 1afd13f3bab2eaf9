# The random test of the feed's state skipped its checks

**Found by** a review of the tests, by a model.

**Cause.** After a round of requests that took over 0.7 s, `fleet::random_faults` checked nothing for 5 s, and no count of stalls. A slow answer of the programs themselves could thus excuse them, and a fault could pass unchecked.

**Fix.** A thread of the test measures the machine's own pauses of 100 ms or more. Their sum is added to the detection timeout and to the fault's duration, so the checks are postponed and none is lost.
The count of stalls is checked unless that sum reaches 500 ms. The seeds, the faults and the limits are unchanged. This replacement has had no independent check.

An independent check, by a model, has since found it as strict: with no pause of the machine, each fault that left a feed 5 s past its bound got 13 to 24 checks. It found two omissions, and added to the test without changing
an existing run's seed, faults or limits. The checks ended with the fault, and now continue until the feed is within its bound. No service hung, and one now does on each route.
