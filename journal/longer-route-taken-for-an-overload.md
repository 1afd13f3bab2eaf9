# A longer route counted as a gateway's overload

**Found by** an independent check of the transport, by a model.

**How it shows.** The RTT of 40 vehicles rose from 50 to 250 ms. Their gateway, at 5% of a core, sent 17,000 overload reports and limited an upload to 256 kbit/s for 33 s.

**Cause.** By reading: `overload/upstream.rs` infers a queue in front of the host, and its baseline rises by only 5 ms a second.

**Open.** `upload_after_longer_route_of_all_vehicles` is expected to fail.
