# The link between a gateway and a connector of another site

## Problem

All classes shared one connection for each worker, with CUBIC and a window of at least 256 KiB. That suits a LAN. Between sites, the transfers fill the bottleneck's queue, and priority inside the connection cannot pass it.

## Decision

A gateway prefers its own site's connectors, so the link mostly carries the streams that have changed gateway. On it, `realtime` keeps the provisioned controller, whose
window no jitter can shrink below the feeds' need (`connector.md`). The other classes get their own connection with the delay-based controller, in both directions: the gateway's `watch` request makes the connector change its own.

A feed beside four transfers, on 20 ms and 20 Mbit/s with a queue of 200 ms. Three runs of 10 s each, on three cores of a busy machine; 12.5 ms of the age are propagation.

| Direction | Design | Median age, ms | p99 | Transfers, Mbit/s |
| --- | --- | --- | --- | --- |
| To the service | One connection | 201 to 205 | 212 to 215 | 18.5 to 18.8 |
| | Two | 19 to 24 | 24 to 56 | 18.8 to 18.9 |
| To the vehicle | One connection | 206 to 207 | 214 | 18.7 to 18.8 |
| | Two | 18 to 24 | 23 to 34 | 18.8 |

The first design was measured with the same program, by naming one site for both nodes.

Not run: plain CUBIC on the second connection, which fills the same queue by design. Not measured: gigabit rates, at which the delay-based controller once mistook a busy connector's jitter for a queue.
That would now slow video and uploads between sites, and no feed.

## Notices

A connector sent each feed's state and delay notice to every gateway, which is the fleet times the gateways. A gateway now names the vehicles that have a `realtime` forward on it, in batches every 100 ms.
Deriving that from the relayed streams would need no message, but a connector does not see when a session's pipe ends, nor which connections belong to one gateway.
