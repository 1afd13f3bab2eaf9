# One datagram arrived 18.9 s late after a connector's pause

**Seen by** an independent check of recorded histories, by a model, in a load that started a random release each time. The connector was paused for 16 s, and the agent was stopping when it resumed.

| Replay | Commit 6fe6360 | Current code |
| --- | --- | --- |
| A pause during the delivery of a backlog, and the agent's stop; one run each | One datagram, 16.4 s old | None |
| A pause of a steady flow, and one gateway's loss of its vehicles 2 s later | Not run | One datagram, 13.0 s old, in 1 of 12 runs, on overloaded cores |

The first is [a fixed bug](udp-backlog-after-pause.md). The second datagram was sent as the pause began, and did not recur. It may be the write that had begun.
The code also has a second window, which no run has confirmed: both UDP receivers restart their `HoldTimer` when a read returns, so a datagram counts as new if the pause falls between its arrival and its reader's next poll.
