# A connector's upgrade discarded the tunnel's packets

**Found by** independent checks of the tunnel, by models.

**How it showed.** After an upgrade 2 s into a vehicle's outage, TCP feeds from the backend waited 6 s once an outage of 10 s had ended, and over 15 s after one of 16 s. Without an outage, three upgrades in 12 s lost 6 to 12% of the datagrams to a vehicle, and the backend's new connections got `EHOSTUNREACH`.

**Cause.** The upgrade reset the tunnel's streams, and closed the device's queues with the packets of its pause. Until the vehicle had a new stream, the connector rejected its packets.

**Fix.** The next program inherits the streams, all queues of the device, and the hub's state: each flow's stream, the held packets, the RTT, the stalled classes, and the certificates that are not saved yet. It reads the device only once it has the streams.
They take packets at once, but their tasks still start on the worker of their first attachment. Draining the old queues into new ones was not built, since it would reorder packets and lose those that arrive before the close.

With several connectors, a pause can also make vehicles [change](tunnel-change-of-connector.md) theirs.

**Cost.** The tunnel's backlogs now count towards the 256 MiB above which an upgrade is refused. A connector with fewer `workers` keeps its former number of queues until a restart. Fragments of a datagram that the pause splits are lost.
Release 0.5 passes none of this state, so the upgrade from it still resets the streams.

**Test.** `an_upgrade_changes_no_packet_and_no_stream`, `tunnel_datagrams_at_upgrade`, `tunnel_feed_after_upgrade_in_outage`, `tunnel_flows_at_upgrades_that_change_workers`.
