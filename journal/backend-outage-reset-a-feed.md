# A short outage before a service reset a feed that had nowhere else to go

**Found by** an independent trial of the manual, by a model.

**How it showed.** A service's host was disconnected for 10 s. After 5.9 s its only connector reset the feed, and discarded 14,850 accepted bytes. Plain TCP lost nothing.

**Cause.** Five retransmissions reset a `realtime` connection, and seven any other, so that its client would reconnect to another instance. Nothing checked that one existed.

**Fix.** Two retransmissions earlier, the process starts probing the host. While that is silent the service is `unhealthy`, so gateways probe the other connectors, and agents the other gateways.
They report an instance that accepts. At the old limit, the connection is reset only in these cases:

| Evidence | Why a reset helps |
| --- | --- |
| Another address, connector or gateway accepts, and the host is still silent afterwards | The client can reconnect. The order matters, since the other instance may be the same host after its return |
| The host answers probes, but not a later retransmission | A filter drops only this connection |
| Five minutes have passed | That is the limit of every other outage |

Counting the configured connectors would be simpler, but they often share the service's host.

**Cost.** After a long outage, a connection resumes with the kernel's next retransmission, which can take as long again as the outage, and at most 2 minutes. A gateway or agent of 0.5
reports no alternatives, so one is presumed, as before. A connection whose first segment, sent within 1 s of its opening, is never acknowledged keeps the old limit, since that is also how a full accept queue looks.

**Tests.** `socket_addresses::silent_services`, `no_series_of_outages_resets_a_connection_without_an_alternative`.
