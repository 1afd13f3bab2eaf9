# UDP requests arrived 28 s late behind port checks

**Found by** an independent check of clients and connectors, by a model. A gateway had used its quarter of the source ports, and a service's name gave another address in each answer.
A move to a second address also stalled an open flow for 1.5 s.

**Cause.** The [listening sockets](udp-port-reuse-after-the-hold-down.md) were kept by address and closed at each new answer, so each flow listened for 1.5 s.
It held a lock of its whole connection meanwhile, and its hold timer started only afterwards.

**Fix.** A socket listens unconnected, for every address of the service, and is connected when a flow takes it. Other senders' datagrams are discarded then.
Each flow has its own lock, and takes its vehicle's socket permit first. The hold timer starts before the socket is opened, also on a connector.

**Cost.** Up to 256 unconnected sockets for each service and source address cause no ICMP errors. Sixteen datagrams from other senders put such a port in hold-down.
With a deadline under 1.5 s, a flow that has to listen drops all that it has received meanwhile.

**Test.** `the_port_check_counts_towards_the_deadline_and_covers_a_new_address`.
