# One datagram arrived 18.9 s late after a connector's pause

**Seen by** an independent check of recorded histories, by a model, in a load that started a random release each time. The connector was paused for 16 s, and the agent was stopping when it resumed.

| Replay | Commit 6fe6360 | Current code |
| --- | --- | --- |
| A pause during the delivery of a backlog, and the agent's stop; one run each | One datagram, 16.4 s old | None |
| A pause of a steady flow, and one gateway's loss of its vehicles 2 s later | Not run | One datagram, 13.0 s old, in 1 of 12 runs, on overloaded cores |

The first is [a fixed bug](udp-backlog-after-pause.md). The second datagram was sent as the pause began, and did not recur. It may be the write that had begun.
The code also has a second window, which no run has confirmed: both UDP receivers restart their `HoldTimer` when a read returns, so a datagram counts as new if the pause falls between its arrival and its reader's next poll.

**Test.** `a_datagram_that_expires_between_its_arrival_and_its_read_is_dropped` shows that window on a resumable flow, by withholding the poll. It does not prove that the 13.0 s datagram took this path.

| Considered, by reasoning | Why not |
| --- | --- |
| Keep the timer running while the peer is unconfirmed | It started at the previous datagram, so an idle flow would lose timely ones after any pause of over 1 s |
| Record when the reader is woken | The stream transmits between merging a datagram and that wake. The test would pass, and part of the window would remain |

A complete fix needs the library to record each datagram's arrival time.

**Fix.** Both kinds of stream record when the input arrived for which they wake their reader. The clock is read before that input is acknowledged, so a pause either counts, or leaves the expiry to the sender.
After a read that has waited, the `HoldTimer` starts at that time. An idle flow loses nothing, since the time is that of the new datagram.
`a_plain_stream_drops_only_a_datagram_that_expires_between_its_arrival_and_its_read` covers both cases on a plain stream.

**Cost.** 8 bytes for each stream, and a lock and a clock read for each wake of a UDP flow's task.

**Not covered.** The library's clock stops during a suspend, so a suspend that begins in this window does not count. A write that had begun arrives too.
