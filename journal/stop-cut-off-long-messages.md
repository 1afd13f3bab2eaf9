# A planned stop cut off long messages that had begun

**Found by** an independent check of the connection's record, by a model. [Beginning fewer messages](messages-begun-late-in-a-drain.md) had reduced the loss.

**How it showed.** A closed client's message of 2.4 MB needed 20 s of its link. Its connector got SIGTERM, and reset it after 5 s. A direct service's gateway did the same after `drain_timeout_s`.

**Cause.** A node cannot tell a message from an endless stream, so its drain had a fixed length. Only the agent knows that the client has closed.

| Option | Result |
| --- | --- |
| The node holds a message until it is whole | Not built. A stream opens before its client has written or closed, so the service has a part by the time that anybody knows |
| Wait for every stream that makes progress | Not built. One status flow would make each stop take the whole limit |
| Send it again after the restart | Not built. The service would get its first bytes twice |
| **The agent marks a message that is incomplete after 1 s, and a stopping node waits for marked ones** | Chosen. A stop without such a message is unchanged |
| Send the mark only once the node drains | Not built. A short outage at that time would lose the message |
| A connector keeps refusing new connections while it waits | Not built. With one connector, a slow message would keep every feed from reconnecting |
| **It serves them, and announces no available service** | Chosen. Gateways then prefer any other connector. It ends with another ordinary drain |

A node waits until 4 minutes after the signal, so that the messages that agents hold meanwhile do not expire. A message that has made no progress for 20 s no longer counts, since its vehicle may be off.
`EXTEND_TIMEOUT_USEC` tells systemd, so no unit has changed.

The first version had these results. One run each, at 1 Mbit/s with 1% loss. Each vehicle also had a feed, and sent a request and a short message every second:

| Long messages and nodes | Stop | Lost | Longest wait of a request |
| --- | --- | --- | --- |
| 3 vehicles with 3 MB, one connector | 31 s | 0 | 5.5 s |
| The same with two connectors | 30 s | 0 | 0.3 s |
| The same with two gateways of a direct service, and a drain of 8 s | 28 s | 0 | 0.2 s |
| 2 vehicles, and the only such gateway | 27 s | 0 | 26 of 80 were reset after 15 s |
| 4 of 1 MB at an RTT of 650 ms, one connector | 48 s | 0 | 7.1 s |
| 3 MB from the LAN, or with a restart of both gateways during the stop | 31 s | 0 | 5.2 s |
| 2 MB, and an outage of 10 s during the stop | 32 s | 0 | 10.5 s |
| 4.1 MB at 140 kbit/s, one connector | 245 s | 1, counted | The 119 of the last 2 minutes were reset. Short `realtime` messages arrived |
| 2 MB, with an agent, a gateway or a connector of release 0.5 | 5 s | 1, counted | 5.7 s |

A script then stopped and restarted random gateways and connectors for 200 s, under messages of up to 2.5 MB from three vehicles, on their hosts or their LANs. In four runs each, 48 of 4,965 messages were lost before, and none of 5,719 now.
The only connector's stops took up to 124 s there, since it kept taking new long messages, and those of one of two up to 37 s.

## Three faults of the first version

An independent check of that change, by a model, found them.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A LAN camera that sent more than its link carried held a stop for 245 s. The only gateway's alarms waited 243 s | A client whose full socket might hide a FIN was marked too | Only a client that is known to have closed is marked. When its node may be stopping, the agent searches for that FIN, except for `realtime`. A draining gateway also takes whole `realtime` messages of up to 4 KiB that have waited 10 s. That stop now takes 30 s, and the alarms up to 14 s |
| The only connector began two long messages minutes after its signal, and cut them off | It took any connection for 2 minutes, and any `realtime` one to its end | The agent says whether a stream may be a long message, and a stopping connector refuses those. A new client is refused once, until it is known to be open |
| A stop just after an upgrade in place took 5 s, and cut off a message | The upgrade forgets the marks, and they were repeated once a minute | The agent also repeats one when its session ends or moves |

## A feed taken for a long message

An independent check of those fixes, by a model, found it. A `realtime` LAN feed of 2.9 Mbit/s connected 1 s into the only connector's stop of 80 s, and its first bytes took 46 s.
Its backlog kept its state unknown, so the connector refused it until it had sent 16 MiB. A `realtime` client on another host now counts as a long message only once its FIN has arrived. The feed waits 4.1 s, for the first drain.

**Cost.** One short stream for each message of over 4 KiB that takes over 1 s, and another each minute. A stop can take 4 minutes. Until then, the only gateway of a direct service takes only feeds and short alarms, and long messages wait for an only node's restart.
A container runtime kills the process at its own timeout, which acts as a crash.

**What remains.** A message that needs over 4 minutes, or stalls for 20 s, is cut off and counted. So is one whose client closes in the last seconds of a drain, before its mark can arrive. A stop needs a limit.
A client that is open when it connects, and writes a long message late in the stop, can also lose it. So can a `realtime` one on the LAN whose FIN has not arrived, which looks like a feed with a backlog.
The same check found two more limits of the other classes on a LAN:

- The search for a FIN is short, and fails on a slow LAN or at an RTT of 30 ms. The stop then takes 5 s, and cuts off and counts the message (`stop_cuts_off_lan_message`). Marking every unknown client let a camera hold the stop.
- A stream without pauses waits for the end of the stop, or until it has sent 16 MiB: 28 s for `video` of 4.8 Mbit/s (`stop_delays_lan_video`). It may be a message, which the stop would lose.

**Tests.** `a_stopping_connector_completes_a_long_message_and_serves_new_clients`, `a_draining_gateway_completes_a_long_message_and_serves_new_feeds`, `a_stop_ends_although_a_message_has_stalled`,
`a_stop_completes_a_long_message_from_the_lan`, `an_endless_stream_from_the_lan_delays_no_stop`, `a_stop_after_an_upgrade_in_place_completes_a_long_message`,
`a_stopping_connector_serves_a_backlogged_feed_from_the_lan`.
