# A planned stop cut off every message of a backlog

**Found by** an independent check of the connection's record, by a model, as "a stopping connector can begin a message late in its drain".

**How it showed.** Closed clients had left a backlog on a slow link, and the node got SIGTERM 3 s later. Each message needed under 2 s of the link.

| Backlog, link and node | Cut off before | With the refusals alone | With both changes |
| --- | --- | --- | --- |
| 12 of 400 kB, 2 Mbit/s, connector | 12 | 12 | 0 |
| 60 of 60 kB, 2 Mbit/s, connector | 55 | 55 | 0 |
| 30 of 200 kB, 1 Mbit/s, a direct service's gateway | 30 | 30 | 0 |

**A wrong guess.** The lead assumed that messages leave one after another, so that only the last one is cut off. A test for that passed without any fix, because it waited for a first message, and all of them
ended together. The streams of one class take turns, so all 4 MiB of the window had begun within 0.1 s. A crash leaves all of those in doubt too.

## The agent begins few messages

| Option | Result |
| --- | --- |
| A longer drain | Not built. The window takes 130 s at 256 kbit/s, and a node cannot tell a message from an endless stream |
| The node holds each message until it is whole | Not built. It costs the node 4 MiB for each forward, and an open client's request has no end |
| One message at a time | Not built. Short ones would get one round trip each, and a service that does not read one would block all |
| Open every stream, and delay its first write | Not built. A service would close connections that stay idle for minutes |
| **A message begins once the unacknowledged bytes of those in transit, apart from the longest, need at most 1.5 s of the link's rate** | Chosen. A fast link keeps its window of 4 MiB. Short messages pass one long one, and one that takes four times its expected time no longer counts |

The first version counted a whole message until its confirmation, and 512 KiB for any that filled its socket. That left the link idle, and a stop cut off 9 of 12 messages of 3 MB at 10 Mbit/s, against none now.
The time for a backlog and its messages' mean delay in seconds, the worst of three runs each:

| Backlog | No limit | Until the confirmation | Unacknowledged bytes |
| --- | --- | --- | --- |
| 12 of 400 kB, 2 Mbit/s, 40 ms | 20.4, 20.3 | 20.8, 11.3 | 20.3, 12.1 |
| The same at 650 ms | 22.9, 22.8 | 35.2, 19.8 | 23.2, 14.1 |
| 20 of 400 kB, 5 Mbit/s, a service that waits 3 s before it reads | 13.6, 13.6 | 34.9, 18.7 | 14.7, 8.5 |
| 100 of 5 kB, 256 kbit/s, 650 ms | 20.6, 17.1 | 18.3, 9.9 | 18.7, 10.0 |
| 200 of 100 kB, 20 Mbit/s, 40 ms | 8.7, 5.1 | 8.7, 5.2 | 8.6, 5.1 |

## A stopping node begins none

| Option | Result |
| --- | --- |
| A connector refuses every unread stream at SIGTERM | Failed in a rolling restart: a service that had just accepted one read a reset, although the message was about to arrive |
| **It refuses new streams, and unused ones after 2 s** | Chosen. The refusal proves the bytes unseen, and the messages in progress get the whole link for 5 s |
| The same without a change in the agent | An open client whose request was in transit, which the drain used to serve, would be reset. The agent now opens its stream again |
| A gateway does the same from its drain's start | Not built. It would at once reset each open connection that has been idle so far |
| **A gateway refuses unused streams after a quarter of its drain** | Chosen. That was 2 s before the end. A feed that reconnects to the only gateway is still served until then |

A backlog now often waits in the agent through a gateway's restart, with no refusal. Its tickets continued, so the new process waited 5 s for the earlier ones. A chain now ends 1 s after its last delivery
(`a_backlog_that_has_paused_with_nothing_in_transit_begins_a_new_chain`).

An independent check, by a model, found that this delayed feeds. A device on the LAN that had connected in an outage had a full socket, so it counted as a long message, and five feeds began one after another, the last after 3 s.
A `realtime` connection now waits only if its client is known to have closed (`feeds_with_full_sockets_begin_together_after_an_outage`). Other classes [search for its FIN](lan-streams-waited-for-each-other.md) first.

## The rate is the forward's own

Each forward assumed the whole link. The window is now also at most what the node has acknowledged of that forward's messages lately, with weights that decay in 1.5 s.
That accounts for other forwards, feeds and video without any shared state. Dividing the estimate by the number of busy forwards would have missed the last two.
A burst of 64 KiB needs no measurement, and a message whose acknowledgments pause for 0.5 s waits for its service, so it counts only against the link's estimate.

| 16 messages of 150 kB at 1 Mbit/s, and a connector's stop | Cut off before | Now |
| --- | --- | --- |
| One forward | 0 | 0 |
| Four forwards | 8 | 4 |
| Eight forwards | 16 | 9 |
| Written in the instant in which a link of 20 Mbit/s fails | 16 | 16 |

The five backlogs of the table above took 20.5, 24.7, 14.7, 18.2 and 8.7 s, against 20.5, 23.5, 14.7, 18.7 and 8.6 (one run each).

**What remains.** Each forward begins one message at once, so that another's long one cannot delay an urgent one. Messages that have begun on a fast link stay incomplete when its rate falls.
One can also need longer than the drain, so a stop [now waits](stop-cut-off-long-messages.md) for those that have begun.
A message counts with the bytes that its client has written: `sock_diag` has those of a local one, and a remote one with a full window is taken to have 1 MiB more. Clients that connect before they write can still begin together.

**Cost.** On a slow link, a short message waits behind two long ones, where it used to wait behind 4 MiB. One in transit to the only connector waits for its restart.
An agent of release 0.5 resets an open client whose request arrives in the round trip after SIGTERM.

**Tests.** `a_stopping_connector_begins_no_message_that_its_exit_cuts_off`, `a_draining_gateway_begins_no_message_that_its_exit_cuts_off`, `an_open_client_whose_request_meets_a_stopping_connector_is_served`,
`forwards_that_share_a_link_begin_no_message_that_a_stop_cuts_off`, `few_messages_are_incomplete_and_the_link_stays_busy`, `few_messages_are_incomplete_if_the_forward_gets_a_tenth_of_the_estimate`.
