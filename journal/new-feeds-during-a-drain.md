# New feeds while every gateway drains

## Problem

An agent gave up its connection at the first drain notice, and a draining gateway refuses handshakes. While all gateways restarted, or the
only one, a new feed waited for the whole 30 s, although the gateway still carried the open ones.

## Options

| Option | Result |
| --- | --- |
| Keep the connection until it is replaced | Not built: a lone gateway without any flow would drain for all 30 s |
| End the drain as soon as no vehicle can move | Not built: it resets direct connections before `drain_timeout_s` |
| Offer the connection again after a failed dial, until the gateway sends `Stopping` | New feeds arrive after 0.02 s. **It lost data:** with a 6 s outage over the drain's end, 61 of 159 closed clients' messages to a direct service, against none before. The same happened without a fault to a message that needed over 2 s |
| The same, but a direct TCP connection takes it only if it is `realtime` and still open after 0.5 s | None lost. A direct feed waits for that 0.5 s |

## Decision

The last. The wrong guess was that a final phase of 2 s covers everything in transit. A stream through a connector is repeated after the
restart, so it needs no condition. A direct one ends with its gateway, so only a client that can still see the reset may use it.

A vehicle that boots during the drain has no connection, and needed [a further change](vehicle-started-in-a-drain.md).
