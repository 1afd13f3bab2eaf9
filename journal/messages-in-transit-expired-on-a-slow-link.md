# Messages in transit expired on a working link

**Found by** an independent check of long outages, by a model.

**How it showed.** After an outage of 285 s, a link of 256 kbit/s delivered a backlog through a connector. At 315 s the agent cut off 21 of 60 messages of 100 kB, although others arrived all the time.

**Cause.** Deliveries stopped the clocks only of the messages that waited for the window. One in transit got more time only from its own ping, which waits behind the window's 4 MiB: 130 s on that link.

**Fix.** Each acknowledged part of a message restarts the deadlines of those that have a stream to the same node. A silent node's messages still expire beside a working one's.
A proof that the stream was unseen takes that time back, so a node that acknowledges and then refuses keeps no message for ever.

A second check found that [the limit on messages in transit](messages-begun-late-in-a-drain.md) had undone this: after an outage of 296 s, five of six long messages expired in the queue while the first was arriving.
A queued message now lasts for 20 s after its route's latest acknowledgment, unless that route has refused one.

**Tests.** `messages_in_transit_on_a_slow_link_do_not_expire_after_a_long_outage`, `queued_messages_on_a_slow_link_do_not_expire_after_a_long_outage`.
