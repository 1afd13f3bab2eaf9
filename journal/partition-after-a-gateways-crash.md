# A feed passed the bound when it lost both gateways

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** The sites were partitioned within 2 s of the primary gateway's crash. A tunnel feed stalled for 1.2 to 1.8 s, against a bound of 1.09 s, although the site's other gateway reached its connector. It depended on the vehicle's order of preference: another vehicle waited 0.8 s.

**Cause.** The dead gateway stays primary until its verdict, and so takes its site's turn in the order of a dial. The search for a further one (`replace_standby`) therefore dialled the standby's site first, and then waited 400 ms.

**Fix.** While the primary is silent, that search tries the site of the standby, which does not serve the stream, after the others.

**Test.** `tunnel_feed_at_partition_after_crash`.
