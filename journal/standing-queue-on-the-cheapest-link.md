# `standard` waited in the cheapest link's queue

**Found by** an independent check of the transport, by a model.

**How it shows.** Another host kept a queue of 1, 2 or 4 s on Wi-Fi of `cost = 0`. After 20 s, every message was 1.1, 2.2 or 4.3 s old beside an idle modem, against a promised 250 ms. With equal costs it was 0.03 s.

**Cause.** A cheap link suffices while it has no queue, however long its route. The scheduler took the route from the minimum RTT, which follows a queue within 20 s. `video` had the same rule.

**Fix.** The route's RTT is the least that the link has ever had, and at most 800 ms, since the queue may be older than the link.

**Cost.** One direction's queue cannot be told from a longer route. A cheap link whose RTT rises by about 500 ms therefore loses `standard` data for as long as that lasts, and a smaller queue is still accepted.

**Tests.** `standard_leaves_the_cheapest_link_for_as_long_as_that_has_a_long_queue`, `standard_stays_on_a_cheapest_link_with_a_long_route`, and `standard_beside_queue_on_cheapest_link` with the programs.
