# A pause shorter than the deadline made a backlog late

**Found by** an independent check of the UDP relays, by a model. After an outage of 3 s and a receiver's pause of 3.5 s, datagrams arrived 6.5 s old under a deadline of 4 s.

**Cause.** The receiver knew only for how long it had held a datagram, and not how old that was on arrival.

**Fix.** While it paces a backlog, the receiver reads all that has arrived. A datagram is then at least as old as the time since the last read, plus the intervals of the datagrams behind it.
After 100 ms without progress, it drops those for which that sum exceeds the deadline with its longest extension. Saturated intervals and expired datagrams only lower the sum, so no timely datagram is dropped.

| Considered | Result |
| --- | --- |
| A timestamp in each frame | A second format, and a clock offset for each stream |
| Summing the intervals forwards | Expired datagrams are missing from the sum, so fresh ones look old |
| Reading the backlog only after the pause | What arrived during the pause cannot be told from the rest, so the pause counts twice or not at all |

**Cost.** Up to 4 MiB for each flow with a backlog, and 128 MiB for the process. Beyond that the sum is lower.

**Not covered.** The age that the newest datagram had on arrival, as when its source has stopped during the outage.

**Tests.** `a_pause_shorter_than_the_deadline_makes_no_plain_datagram_late`, and the same for a resumable one.
