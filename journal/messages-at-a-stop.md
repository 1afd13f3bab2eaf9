# Messages at the stop of a connector or an agent

## Problem

A client that has written and closed sees no reset. A rolling restart of connectors lost 141 of 6,866 such messages. With a vehicle out of coverage, a restart lost every message of the outage: 88 of 88.

## Options

| Option | Result |
| --- | --- |
| The connector waits until each agent has closed its session's pipe | Not built. A gateway ends that pipe by itself once it has a better connector, so the close proves nothing about the agent |
| **The connector ends its sessions, and accepts attachments for 2 s more** | Chosen. That is three satellite round trips, and needs nothing new from agents or gateways |
| Wait for every open connection | Each stop would take the whole limit. Connections without input for 2 s are not waited for; their clients are open, and see the reset |
| The agent opens no stream while its links are down | Not built. It misses the first second of an outage, and an open client would wait for 15 s instead of 5 minutes |
| The agent repeats any stream that was never answered | Wrong. The answer may have been lost, and the service would get the message twice |
| **The agent reopens a stream whose every attachment a gateway has refused** | Chosen. A gateway uses those two codes only before it relays a byte, so the proof is exact. The library makes it opt-in, since other gateways may not |

The agent's own drain also accepts what waits in its listeners' queues: the kernel has already acknowledged those bytes.

## One invariant for what remained

Three losses were left: a service that refuses, a restart of both the connector and the gateway in one outage, and `realtime` messages towards a lost site. Each had its own path to a reset that nobody saw.
Now the agent keeps a copy of a connection's first bytes, and **starts the stream again only on proof that no service got any of them; in doubt it stays with the same connector.**

| Option | Result |
| --- | --- |
| The node keeps a refused message in its queue | Not built. The refusal can precede the FIN, no other gateway gets a chance, and the node's own stop loses it |
| Code 3 as the proof | Wrong. It also ends a connection whose host has stopped acknowledging, after delivery. Code 9 is new, and a plain stream asks for it, since an agent of 0.4 changes its gateway only for 2 and 3 |
| A commit from the agent before the connector delivers | Not built. It costs each connection a round trip, and a crash between the commit and its answer is as unknowable as before |
| The connector logs each stream before its first byte | Not built. It would give proof after a crash of the process, though not of the host, and would put a disk write before each feed's first byte |
| **The connector saves its sessions' used stream numbers at SIGTERM** | Chosen. It first refuses new streams and resets the unread ones under their locks, so the record stays true. Its successor announces the instance, and answers queries |
| **A gateway records how many streams each closed connection had, and saves that at SIGTERM** | Chosen for direct services. The agent names each connection with a random token, and asks the same gateway after its return |
| **A message outlasts a failover** | Chosen. The stream asks its application instead of failing, and the connector's stream numbers prevent a duplicate |
| **No stream is opened into a known outage or silence** | Chosen after all. The wait has no timeout of its own, which answers the objection above, and the stop record covers the first second |
| Every FIN counts as a close | Broke two tests in which a half-closed client expects its reset. On the agent's host, `sock_diag` shows whether the socket still has an inode. Elsewhere nothing does, and the client waits |
| Any backlog counts as a close | An open client that had written 1 MB would wait 5 minutes. The agent reads up to 8 MiB ahead to find the FIN |
| One look at the socket decides whether it has a backlog | Lost a message of 1.5 MB in one of about ten runs under load, probably because the relay had just emptied the socket. A local client's inode now decides, and a remote one gets 20 ms, or 300 ms after a backlog |

Only the oldest refused message is retried, at most every 3 s, and the others follow once it has not been refused for 1 s.

## Random faults

A script sent 20 messages a second, of 20 bytes to 30 kB, to three services for 100 s. It combined outages, refusing services, pauses of a connector, and restarts of connectors and gateways, one every 8 s or so.

| Restarts | Runs | Messages | Lost | Twice |
| --- | --- | --- | --- | --- |
| SIGTERM | 6 | 12,678 | 1, of which the service had a part when the outage began | 0 |
| SIGKILL | 2 | 4,218 | 84 | 0 |
| SIGKILL, after the two fixes below | 2 | 4,212 | 55 | 0 |

The standby's links failed seconds after the primary's, so `realtime` messages left into the outage; now the standby must have answered. After an outage, a message used the old session and the old standby, whose processes had crashed; now the session is confirmed first.
The first fix alone changed nothing.

## What remains

A message is in doubt if it has left for a connector, or a direct service's gateway, that then crashes. The process may have written it to the service just before, and died before any report.
The agent sees the same packets in both cases, and TCP gives the service no identifier by which to drop a second copy. The message is counted and logged.
That window is the round trip, plus the time to notice a silence (0.3 s) or an outage (under 1 s).

The gateway's first record had only the streams that never arrived. Its test then lost a message that had arrived during the drain, and whose refusal the outage had dropped, so refusals are recorded too. So are streams whose request was never read: an independent check, by a model, lost over 200 of 300 messages that half a second of coverage had only opened.
A stream that the gateway has acknowledged is queried only if a stateless reset shows the restart. After a verdict, a half-closed client would otherwise wait 5 minutes for a gateway that has crashed.

**Tests.** `connector::messages`, `a_complete_message_waits_for_a_service_that_refuses`, `message_at_backend_restart_without_coverage`, `messages_at_site_loss`.

## Only the record decides

**Problem.** A direct message was dropped although its gateway knew that it was undelivered: if that gateway had acknowledged it and was still stopped, was the third in the ranking, or still had the connection open.
Each case came from a guess in the agent about when asking was worthwhile. The guess about acknowledged streams protected half-closed clients, which `sock_diag` already tells apart on the agent's host.

| Option | Result |
| --- | --- |
| **Ask after every end of a connection, until its record or its own node answers** | Chosen. The gateway names its `node_id`, so "no record" from another node, also behind a load balancer, is no verdict. The messages of a connection share one search, which asks each other gateway once |
| Wait for the gateway after its orderly close too | Not built. A truncated message would be counted only at its return. The close's code says whether the record can prove anything |
| Trust the refusals that precede the close | Wrong. With `drain_timeout_s = 0` the close overtakes them, which a test shows |
| Send the whole record in one answer | Not built. It can take 200 kB, against 80 bytes for each query |
| Record a stream when its refusal is written | Replaced. A stream that ended with its connection had no refusal. Each stream now has a guard, whose drop records it unless it has had a socket that was used |

A wrong guess: that an outage just after a handshake would leave a stream without a record. A test for it passed without the fix, because a forward first waits for the answer to its session request. The wait for the identification stays, since it costs no further round trip.

**A restart of the whole backend** left a message uncounted for 315 s, and reset a feed after 15 s. A restarted gateway reported the ended connector process as unknown, which is also what one says that does not list it. It now saves which processes it has heard at each address.
The connector could name its predecessors instead, but a copy of its state directory would then report a live process as ended. "Every listed connector runs another process" proves nothing while the gateways' lists differ.

## The order and the descriptors of kept messages

Kept messages waited on a lock in the order of their refusals, and new ones passed them: of 150, the first arrived ninth. They now have one queue, by their order of acceptance, which later messages join.

| Change | Result |
| --- | --- |
| The agent opens their streams in order | The oldest arrives first. The order of the burst that follows was wrong in 6 of 6 runs |
| Also a flag that makes the node connect them one at a time | Wrong in 9 of 18 runs, so it was removed. The requests themselves arrive out of order, since the scheduler prefers short backlogs, and a lost packet would do the same |
| One message for each round trip | Not built. 2,000 messages would take 22 minutes on satellite |
| A new connection ends the oldest message's backoff | Without it, new messages were up to 2 s old after the service's return |

An exact order needs a node to wait for a stream's predecessor, with a timeout for one that went elsewhere. That [came later](order-of-a-backlog.md), and so did [one record for each connection](connection-record.md).

With 1,024 descriptors, 1,200 refused messages kept another forward from connecting. A forward with messages now stops accepting at three quarters of what the others leave, and all 1,200 arrive.
Counting only refused messages would miss a burst within one round trip, and an outage. Stopping every forward there would turn the reset of an open client at the limit into a wait.
