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

**Cost.** The waiting bytes use the read-ahead budget: 4 MiB for a flow, and 128 MiB for a process. A flow that exhausts it, and then waits for a further deadline, still drops all that it has received.

**Test.** `a_port_check_drops_only_the_datagrams_that_it_makes_late`.

**Open.** `a_slow_opening_beyond_the_read_ahead_budget_drops_no_timely_datagram` shows that cost, and is expected to fail; its counterpart within the budget passes.
Unread datagrams have no arrival time, so keeping them would deliver late ones. Evicting the oldest chunks to keep reading needs a plain stream's decoder before its socket exists, and was not built.
