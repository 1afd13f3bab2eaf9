# Open UDP flows lost 3 s of datagrams after a name had moved

**Found by** an independent check of clients and connectors, by a model. A name pointed to a running instance for 5 s before the old one stopped.

**Cause.** Only a new socket looked the name up, so an open flow knew no other address until it had failed.

**Fix.** The flow that sends a service's host probes also looks its name up. A lookup at the first error would need a second error for the move, and hosts limit those to one a second.

The lookup alone would have ended the probes of a dead host as soon as the name dropped it, and left its flows there for good. An address is therefore probed while any flow uses it.
A name's only address gets one probe too, so that a flow also leaves [a dead host after a failover by DNS](udp-flow-after-a-changed-name.md).

A probe that a TCP server accepted marked its address as verified, which kept it listed for new flows after the name had moved. Only a forwarded connection does that now.

**Cost.** One lookup in 2 s for each named service with flows, and one SYN to a name's only address.

**Tests.** The three of `socket_addresses::host_outages` with `follows_its_name`.
