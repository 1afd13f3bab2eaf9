# A panic in routing or in a link stopped the gateway

**Found by** the design of the [isolation of connections](connection-components.md), which left it open. No input is known to cause such a panic.

**Cause.** Only the operations of a connection were caught.

**Fix.** Routing a datagram is caught too, which drops it. So are a link's timer, its scheduler and its changes; that aborts all connections of its peer, with which its links are discarded.

**Left.** The timer queue, the removal of connections, their adoption by another worker and the sockets belong to no peer. A panic there still stops the endpoint, which is safer than continuing with a broken table.

**Tests.** `a_panic_in_routing_drops_one_datagram` and `a_panic_in_a_links_timer_closes_the_connections_of_its_peer`. They inject the panics through a qlog output and a log subscriber.
