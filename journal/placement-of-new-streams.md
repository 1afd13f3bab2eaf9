# An open stream keeps only itself on its gateway

## Problem

An agent's forwards share two connections. Each direct TCP connection, direct UDP flow and upload marked its connection as not movable, because the endpoint
reported a better gateway or certificate as `Draining`, and the agent left a draining connection with everything that could move. One open stream therefore decided for all later ones:

- [A renewal never reached the connector](renewal-beside-direct-traffic.md).
- [Work stayed on a full gateway, or never returned to a restarted one](work-stayed-on-a-full-node.md).

## Design

The endpoint has a second event, `Superseded`: a new connection would be better, and this one still works. The agent dials the replacement first, and then publishes it. The marks are gone.

| Open work | At a supersession | At a drain, or when its service or store fails |
| --- | --- | --- |
| A resumable stream | Moves | Moves |
| A direct TCP connection | Stays | Stays |
| A direct UDP flow | Stays, and keeps its source port | Moves |
| An upload of one part | Stays | Starts again |
| A longer upload | Resumes on another gateway of the same site, once its attempt has saved a part. If that lacks the parts, it returns | Resumes |

| Option | Result |
| --- | --- |
| Always movable, with `Draining` alone | Not built. Each renewal would change the source ports of UDP flows and interrupt uploads, and direct connections refuse a draining gateway, so they would wait for each handshake |
| `Draining` twice, with a cause | Not built. Programs on the library dial at each such event |
| Moving an upload to any better gateway | Not built. Sites may have separate stores, so it would start again from its first byte |
| Taking one site for one store | Built first. An independent check, by a model, gave two gateways their own stores, and a file of 90 MiB was sent 1.55 times. The old connection is now kept until the new gateway has named its offset |
| Moving an upload at once | Not built. Below a feed, a part can take minutes, and moves every 10 to 40 s would let none be saved |
| Moving an upload when its forward returns to a primary whose store had failed | Not built. That return is a guess, and each wrong one would interrupt the upload |
| `Superseded` for a `realtime` connection whose gateway is too slow | Not kept. By the routing rules, its feeds would prefer the slow gateway again until the handshake ends, so it drains as before |

Only a better rank supersedes, and a gateway is promoted only after 3 s without overload, so a move has no cause to reverse.

## Cost

While a direct stream stays behind, the vehicle has two gateways in use, and probes its links to both. Two idle modems then carried 1,768 MB a month instead of 920, in one run of 60 s each.
Release 0.5 has the same figure, 1,773, if only one of its two connections has such a stream. Vehicles whose services are behind connectors are not affected.
A direct connection that opens just after a move waits one round trip for the new gateway's answers. Direct UDP video stays on the gateway to which a failure has moved it.

[One-way video and throttled uploads later began to move too](moving-load-between-gateways.md).

**Tests.** `gateway_choice::new_streams`, `a_better_gateway_or_certificate_supersedes_a_connection_once_and_drains_none`.
