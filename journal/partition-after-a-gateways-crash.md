# A feed passed the bound when it lost both gateways

**Found by** an independent record of clients' traffic, by a model.

**How it shows.** The sites were partitioned within 2 s of the primary gateway's crash. A tunnel feed stalled for 1.2 to 1.8 s, against a bound of 1.09 s, although the site's other gateway reached its connector. It depends on the vehicle's order of preference: another vehicle waited 0.8 s.

**Cause.** Traced: the dead gateway stays primary. The search for a further one (`replace_standby`) dials the standby's site first, and then waits 400 ms.

**Open.** `tunnel_feed_at_partition_after_crash` is expected to fail.
