# A UDP flow that opened slowly dropped timely datagrams

**Found by** an independent check of [an earlier fix](udp-requests-behind-port-checks.md), by a model. After a slow first lookup or a port check, datagrams as new as 11 ms were lost.

**Cause.** The hold timer started at the stream's arrival, and took the wait for a pause, in which nothing arrives. Once the wait exceeded the deadline, it dropped all that had been received.

**Fix.** A gateway or connector reads the stream while the socket opens, and records when each part arrived. It then drops only those that have waited for longer than both the deadline and 1 s.
Parts that are read after a pause and before the peer has answered keep the time from before the pause. A reset still discards them all.

The intervals in the datagrams' headers were no alternative. They saturate at 65 ms, so a flow of one datagram a second would have delivered late ones.

| Lost of 400, direct and through a connector | Before | After |
| --- | --- | --- |
| A lookup of 5 s, with the default deadline | 247, of which 98 were under 2 s old | 94 and 90, none under 2 s old |
| A port check, with `deadline_ms = 1000` | 106 to 134, of which 67 were under 700 ms old | 25 and 6, none under 700 ms old |

**Cost.** The waiting bytes use the read-ahead budget: 4 MiB for a flow, and 128 MiB for a process.

**Test.** `a_port_check_drops_only_the_datagrams_that_it_makes_late`.

## Beyond the budget

A flow that exhausted the budget, and then waited for a further deadline, still dropped all that it had received, since unread datagrams had no arrival time.

**Fix.** Such a flow counts its stream's unread input every 100 ms. Once its socket is open, it reads that input, and gives each part the time of the last count without it.
With 4 MiB at the start of a lookup of 8 s, 243 and 242 datagrams under 2.5 s old were lost, direct and through a connector. None is now, and the oldest that arrived was 2.97 s old.

**Rejected.** Evicting the oldest chunks to keep reading. It drops timely datagrams of a fast flow, and needs a plain stream's decoder before its socket exists.

**Cost.** Up to one receive window moves from the stream to the flow, beyond the budget, until it is delivered.

**Tests.** `datagrams_beyond_the_read_ahead_budget_keep_their_arrival_times`, and `a_slow_opening_beyond_the_read_ahead_budget_drops_no_timely_datagram`, whose backlog now passes through its stream.
