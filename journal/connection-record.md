# One record for each TCP connection

**Problem.** A closed client's message had no owner in the agent. Whether a connection was a message was inferred from one look at its socket, five stages each had a timer, and only three listed refusals were
retried. [Each earlier loss](messages-at-a-stop.md) had got a rule of its own. Independent checks, by models, then found seven more kinds: [by size](long-messages-dropped-without-a-route.md),
[at a stop](messages-cut-off-at-a-stop.md), [after an outage](messages-sent-to-a-crashed-site.md), [at a limit](messages-dropped-at-limits.md), [at a reload](messages-at-a-reload.md),
[at the agent's end](messages-held-at-the-agents-end.md), and [several without a loss](messages-that-blocked-or-lingered.md).

**Decision.** A record has the connection's position, its one deadline and its exposure, and ends in one function. Waiting is the default, and a reset needs evidence that the client is open.

## Is the client open?

| Option | Result |
| --- | --- |
| One look: a FIN, or unread bytes | The cause of the losses. The relay may just have emptied the socket, and flow control hides a FIN |
| A local client: the kernel's `sock_diag` | Kept. It is exact, and needs no read |
| A remote client: no data for 300 ms | Not built. A feed is never silent that long, and each failover would take 300 ms more |
| Under 15 KiB in 20 ms | Release 0.5's test after a refusal. It takes a closed client on a LAN below 6 Mbit/s for an open one |
| **An interval of four round trips with an open window, and with no segment or a short one** | Chosen. A kernel with a backlog fills every segment. After bulk data the idle time must last 300 ms, which covers a retransmission timeout |
| An open window is one with under 15 KiB unread | Failed in the test of all faults. After a full buffer was emptied, 9 KiB arrived, and then nothing until those were read too. `tcpi_rcv_ssthresh` did not show that, and neither did a longer wait for the client's timer. After a backlog, only an empty socket counts |
| Also: idle for a third of 2 s, without a loss | Kept for clients that write in bursts, such as 64 kB every 130 ms |

Only one connection of a forward reads ahead at a time. Otherwise several endless streams would share the 24 MiB, and none would reach the 16 MiB that get it reset.
After a failure that no retry can follow, nothing is read ahead: that would let a blocked client finish its write and miss the reset.

## The window

All waiting connections used to open at once, each with a copy and a send buffer. Now the messages in transit are charged 16 KiB and their bytes, up to 4 MiB for a forward, and the others stay in the kernel's sockets.
Each node has its own window: with one for all, a silent connector or a hung service kept later messages from a healthy one (found by a model; `messages_that_a_silent_connector_holds_delay_no_later_one`).
A message leaves the window with its [receipt](delivery-receipts.md). An open client waits for no message, except for the 50 ms in which the agent finds out that it is open.

| 1,000 messages of 100 kB after an outage | Peak | 60 s later |
| --- | --- | --- |
| Release 0.5, release build | 309 MiB | 187 to 207 MiB |
| The record, development build, whose code is larger | 58 MiB | 44 MiB |

A waiting connection takes 7 KiB, so the largest backlog, 16,384 short messages, takes the agent from 7 to 113 MiB beside its code. `mi_collect` and `malloc_trim` after it left 68 MiB, also when repeated.
mimalloc's purge delay is therefore 0 during a backlog. Setting that for good was not built, since each freed page would cost a system call.

## The deadline

It is 315 s, so that a message from the start of an outage of just under 5 minutes has time to leave. It counts from the first byte while the bytes are unseen. On a stream, each answer to a ping, every 10 s, restarts it,
because a slow service is no failure. A proof that the stream was unseen takes that back. Otherwise a hung service would keep a message for ever.

The first version also counted the wait for the window. An independent check, by a model, then lost 22 of 115 messages on a working link of 700 kbit/s, all of which release 0.5 delivered.
Each delivery, and each answer on a stream that has outlasted a node's connect timeout, now stops the waiters' clocks for the time since the previous one, up to 20 s (`messages_that_wait_only_for_a_slow_service_do_not_expire`).

**Cost.** A short message waits behind a full window of long ones: 311 s in that check, against none in release 0.5, which kept no order. An open client's reset comes no sooner than 50 ms after its accept,
and for a remote one 20 ms after the failure. Between 8 and 52 long messages that a service has stopped reading fill the window.

## What remains, and why

- **A node crashes with a message in transit.** It may have written the bytes to the service just before. The agent gets the same packets in both cases, and TCP gives the service no identifier by which to drop a second copy.
  A log on the node's disk would only move the doubt to between its write and the socket's. So either this loss or a repetition must be allowed. The message is counted and logged.
- **A message is partly delivered when its node stops.** Its service has a prefix and a reset, on a socket that has ended with the process. A new connection would repeat the prefix. An upgrade in place keeps the socket, and a stop [waits for up to 4 minutes](stop-cut-off-long-messages.md).
- **A client shuts down, aborts and reuses its port while the agent is paused.** The kernel then has the same error and the same counts as after a close and a reuse
  (`without_a_forward_a_reused_port_is_indistinguishable_from_an_abort_after_a_keepalive_probe`). Only a [filter](tcp-relay-states.md) that is set between the FIN and the reset separates them, and a paused process sets none.
  Discarding in doubt would lose messages. Bytes in a modem's queue cannot be recalled either, so aborted ones arrive as late as that queue delivers them.

**Tests.** `each_record_ends_once_and_unseen_bytes_are_dropped_only_at_their_deadline`, `a_closed_client_never_counts_as_open`, `tcp_forwarding::message_faults`, `tcp_forwarding::backlogs`.
