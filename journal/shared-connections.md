# Two connections for each gateway

## Problem

An agent had one connection for each forward, and each had its own handshakes, moves and backoff. While a connector was down, every forward dialed the gateways in turn, with delays of up to 10 s.
After the connector's return, a forward could wait out such a delay on a gateway that was still cut off: `second_connector_outage` and `failover_after_connector_outage_and_two_losses`.

## Design

`realtime` forwards share one connection, and the others another. A forward that a gateway refuses keeps that connection, dials up to three more, and waits for any of them to report the service.

Three gateways and a connector; modems of 30 and 60 ms and a backup of 650 ms; one run each, on a busy machine. Each cell has the packets on all links, before and after.

| Event | 4 forwards | 12 forwards |
| --- | --- | --- |
| Open connections | 6; 3 | 14; 3 |
| The first 20 s | 338; 302 | 540; 297 |
| 60 s idle | 283; 283 | 385; 282 |
| The same in bytes on the modems | 21,264; 21,345 | 28,745; 21,256 |
| 5 s after a rebinding | 45; 39 | 70; 40 |
| 15 s after the gateway's crash | 511; 368 | 736; 387 |
| 40 s without the connector | 2,396; 1,170 | 6,389; 1,340 |

With four forwards, idle traffic is unchanged, because a link's probes were already shared.

The lab's schedules with many flows run on the library, with a connection for each flow, and so do not change. Of their 27 runs, 14 fail that way, and none with `connection_layout = "shared"`, which is one connection.

| Option | Result |
| --- | --- |
| One connection for all classes below `realtime`, whatever their links | Not built. The endpoint moves a connection by its default class, so a class with other links would follow the wrong gateway |
| Trying the gateways in turn after any refusal | A session request is refused without any traffic, so the turns would never end. Only a refused connection starts a turn |
| Probing every gateway that has refused | Each probe of a direct service is a connection to it. Only the primary is probed |
| Moving a connection whose other forwards have no direct traffic | Not built then, because the endpoint reported such a move like a drain. [Every connection now moves](placement-of-new-streams.md) |

## Credit for each service

The connection's reserve already let every stream send 16 KiB and its window's growth. With 75 stalled connections that had started together, another service still got 18.3 Mbit/s of 20 at an RTT of 100 ms, against 18.7 on its own connection.
But connections that stall one after another each grow first, and use up the pool for growth. By calculation, about 20 of them leave the other services 16 KiB in a round trip, or 1.3 Mbit/s on that link.

| Option | Result |
| --- | --- |
| A connection of its own for a forward with many or blocked streams | Not built. Either a stream waits for a handshake, or those that are already open can still stall |
| Growth only for a service's first streams | Not built. Those may be the idle ones |
| **The sender lets each group of streams have 4 MiB unread in the reserve** | Chosen. No frame changes, so the uplink has it with gateways of 0.4 too. The sum is computed only for a writer without other credit |

**Traps.** Two forwards to one service had the same UDP flow IDs. One forward's read of the delay notices took the others'. A gateway kept one pending announcement for each connection, and took its default class from the latest stream.

**Tests.** `connector::shared_connections`, `paused_streams_leave_another_group_its_whole_window`.
