# A connector's upgrade discards the tunnel's packets

**Found by** independent checks of the tunnel, by models.

**How it shows.** After an upgrade in a vehicle's outage, TCP feeds waited 3 to 5 s once coverage was back, and 47 s after an outage of 60 s. Without an outage, three upgrades in 12 s lost 12% of the datagrams to a vehicle, and the backend's new connections got `EHOSTUNREACH`.

**Cause.** By reading: the upgrade resets the tunnel's streams (`connector/connection.rs`). Their queued segments are lost, so TCP waits for its next retransmission. Until the vehicle has a new stream, the connector rejects its packets.

**Open.** `tunnel_feed_after_upgrade_in_outage` and `tunnel_datagrams_at_upgrade` are expected to fail.
