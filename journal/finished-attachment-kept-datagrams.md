# Expired datagrams arrived after a connector's upgrade

**Found by** a record of clients' traffic under random faults, by a model.

**How it showed.** A connector was upgraded while a vehicle had no coverage. At its return, the vehicle got `realtime` datagrams that were up to 16 s old, against a deadline of 10 s.

**Cause.** A sender discards what has expired in a gateway by resetting its attachment. At an upgrade, the gateway [finishes](connector-upgrade-in-place.md) a `realtime` attachment instead, so its bytes stayed, and the next program had no attachment to reset.

**Fix.** The gateway resets that attachment unless the vehicle acknowledges its end within 500 ms. That covers forwards and the tunnel.

**Cost.** On a link with a longer RTT, one more frame for each attachment.

**Test.** `tunnel_datagram_age_after_upgrade_in_outage`.
