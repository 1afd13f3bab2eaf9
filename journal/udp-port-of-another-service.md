# A stopped UDP service could not start, because a socket for another service had its port

**Found by** an independent check of the port checks, by a model, as a lead. With 31 ephemeral ports and 30 flows to one service, a second, stopped service with a port among them got `EADDRINUSE` in 2 of 2 runs.

**Cause.** A socket avoided only the port of its own service. Another service's port is never used by a flow, so it even ranked first.

**Fix.** Flows and listeners avoid the ports of all UDP services, and a reload closes the listeners on a new service's port. The service then started in 2 of 2 runs.

**Cost.** One source port for each such service.

**Not covered.** A stopped server that is in no `[[services]]` entry leaves no trace of its port, and any program's socket may take that. `net.ipv4.ip_local_reserved_ports` protects it.

**Test.** `the_port_of_another_service_is_no_candidate`.
