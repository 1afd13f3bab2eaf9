# Two connectors behind one address delivered nothing

**Problem.** DNAT gave a gateway's connections to alternating connectors. The gateway watched one, while its worker reached the other. Each session therefore named an instance that the gateway
did not know, every attachment was refused, and the status said `connected`.

**Fix.** A worker's new connection first reads the connector's announcement, and is dropped if it names another instance. That needs no new message, so it works with released connectors.
A restart causes the same mismatch, so the gateway reports a shared address only if the watched process is still heard 0.5 s later.

With an alternating balancer the next dial succeeds, and the feed arrives. The set-up stays unsupported: gateways may watch different instances, and a stream then cannot move between them.

**Considered.** Treating the address as a set of instances. A gateway could not choose the instance that a dial reaches, so a failover would take an unbounded number of dials.

**Cost.** One backend round trip for each new connection of a worker.

**Test.** `connectors_behind_one_address`.
