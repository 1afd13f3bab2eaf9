# The first messages of an outage reached their service after later ones

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** With a message every 150 ms, those of an outage's first 0.3 s were accepted after the next ones, in 2 to 4 of 5 outages. None was lost.

**Cause.** They had left without a [ticket](order-of-a-backlog.md) before the stall was noticed, and a later message's first transmission passed their retransmission.

| Option | Result |
| --- | --- |
| A backlog's chain begins once earlier messages are acknowledged | Not enough: 3 to 7 of 800 were still passed on two links, by other messages of those first moments |
| **Also: a message waits for an unacknowledged one that left over a round trip before its accept** | Chosen. None was passed in eight runs of 800 |
| The same with 25 ms added to the round trip | Failed in 3 of 12 runs under load, where the remaining link's 120 ms and that margin reached the interval |

The wait ends after 3 s, so a service that takes one connection late blocks no other for long. An open client waits only until it is known to be open.

**Cost.** A message can wait for its predecessor's retransmission. With 20 messages a second, the longest delay of a direct one at a failover to satellite was 1.1 to 1.7 s in three runs, against 0.7 s in one before. Through a connector it was 1.3 to 2.0 s, against 1.4.
With 5% loss, the 99th percentile of `realtime` ones rose by 8 ms. Without a fault, nothing changed.

**Test.** `order_of_first_messages_of_an_outage`.
