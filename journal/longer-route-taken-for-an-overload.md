# A longer route counted as a gateway's overload

**Found by** an independent check of the transport, by a model.

**How it shows.** The RTT of 40 vehicles rose from 50 to 250 ms. Their gateway, at 5% of a core, sent 17,000 overload reports and limited an upload to 256 kbit/s for 33 s.

**Cause.** `overload/upstream.rs` infers a queue in front of the host from the RTT of most links, and its baseline rises by only 5 ms a second.

**Fix.** Such a queue delays only the packets to the host. The clients' receive times show how much the way to them has risen, and twice that is subtracted. A longer route and jitter then leave nothing.

**Cost.** A switch that delays both directions alike is no longer reported, and a route that lengthens only the way to the host still is.

**Tests.** `only_a_delay_on_the_way_to_the_host_is_reported`, and `upload_after_longer_route_of_all_vehicles` with the programs.
