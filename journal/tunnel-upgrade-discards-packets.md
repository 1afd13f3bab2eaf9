# A connector's upgrade discards the tunnel's packets

**Found by** independent checks of the tunnel, by models.

**How it shows.** After an upgrade 2 s into a vehicle's outage, TCP feeds from the backend waited 6 s once an outage of 10 s had ended, and over 15 s after one of 16 s. Without an outage, three upgrades in 12 s lost 6 to 12% of the datagrams to a vehicle, and the backend's new connections got `EHOSTUNREACH`.

**Cause.** By reading: the upgrade resets the tunnel's streams (`connector/connection.rs`). The segments that the connector held are lost, and until the vehicle has a new stream, the connector rejects its packets. So TCP waits for its next retransmission.
The vehicle's own segments [continue on another stream](tunnel-idle-stream-took-packets.md).

**Open.** `tunnel_feed_after_upgrade_in_outage` and `tunnel_datagrams_at_upgrade` are expected to fail.
