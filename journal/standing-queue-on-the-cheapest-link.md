# `standard` waited in the cheapest link's queue

**Found by** an independent check of the transport, by a model.

**How it shows.** Another host kept a queue of 1, 2 or 4 s on Wi-Fi of `cost = 0`. After 20 s, every message was 1.1, 2.2 or 4.3 s old beside an idle modem, against a promised 250 ms. With equal costs it was 0.03 s.

**Cause.** By reading: the minimum RTT follows the queue, and `scheduler/admission.rs` takes it for a long route. `video` has the same rule.

**Open.** `standard_beside_queue_on_cheapest_link` is expected to fail.
