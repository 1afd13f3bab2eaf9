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

## What remains

An attachment that ends in any other way may have been relayed, so its stream still fails with its connector. That covers a connection that the old connector had seen before the outage, and one whose gateway connection is lost too.
An upgrade in place has neither case.
