# The first messages of an outage reached their service after later ones

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** With a message every 150 ms, those of an outage's first 0.3 s were accepted after the next ones, in 2 to 4 of 5 outages. None was lost.

**Cause.** They had left without a [ticket](order-of-a-backlog.md) before the stall was noticed, and a later message's first transmission passed their retransmission.

| Option | Result |
| --- | --- |
| A backlog's chain begins once earlier messages are acknowledged | Not enough: 3 to 7 of 800 were still passed on two links, by other messages of those first moments |
| **Also: a message waits for an unacknowledged one that left over a round trip before its accept** | None was passed in eight runs of 800, but it was undone |
| The same with 25 ms added to the round trip | Failed in 3 of 12 runs under load, where the remaining link's 120 ms and that margin reached the interval |

The wait ended after 3 s, so that a service that took one connection late blocked no other for long.

**Its cost.** A message could wait for its predecessor's retransmission. With 20 messages a second, the longest delay of a direct one at a failover to satellite was 1.1 to 1.7 s in three runs, against 0.7 s in one before. Through a connector it was 1.3 to 2.0 s, against 1.4.
With 5% loss, the 99th percentile of `realtime` ones rose by 8 ms. Without a fault, nothing changed.

**Why it was undone.** An independent check of the change, by a model, showed that it broke promise 3. After a 20 s outage of a 500 kbit/s modem, 10 of 16 alarms behind a message of 90 kB took up to 2.0 s, against a bound of 1.12 s and 0.6 s before.
At a failover from a slow modem to satellite, 9 of 12 took up to 3.6 s, against 2.95 s. A late alarm is worse than two messages in the wrong order.

**Not built.** A ticket for every message would order them at the node, without a round trip's wait.

**Test.** `order_of_first_messages_of_an_outage`, which is expected to fail.
