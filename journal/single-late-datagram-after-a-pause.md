# One datagram arrived 18.9 s late after a connector's pause

**Seen by** an independent check of recorded histories, by a model, in a load that started a random release each time. The connector was paused for 16 s, and the agent was stopping when it resumed.

| Replay | Commit 6fe6360 | Current code |
| --- | --- | --- |
| A pause during the delivery of a backlog, and the agent's stop; one run each | One datagram, 16.4 s old | None |
| A pause of a steady flow, and one gateway's loss of its vehicles 2 s later | Not run | One datagram, 13.0 s old, in 1 of 12 runs, on overloaded cores |

The first is [a fixed bug](udp-backlog-after-pause.md). The second datagram was sent as the pause began, and did not recur. It may be the write that had begun.
The code also has a second window, which no run has confirmed: both UDP receivers restart their `HoldTimer` when a read returns, so a datagram counts as new if the pause falls between its arrival and its reader's next poll.

**Open.** `a_datagram_that_expires_between_its_arrival_and_its_read_is_dropped` shows that window on a resumable flow, by withholding the poll, and is expected to fail. It does not prove that the 13.0 s datagram took this path.

| Considered, by reasoning | Why not |
| --- | --- |
| Keep the timer running while the peer is unconfirmed | It started at the previous datagram, so an idle flow would lose timely ones after any pause of over 1 s |
| Record when the reader is woken | The stream transmits between merging a datagram and that wake. The test would pass, and part of the window would remain |

A complete fix needs the library to record each datagram's arrival time. It was not built.
