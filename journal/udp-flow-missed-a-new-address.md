# Open UDP flows lost 3 s of datagrams after a name had moved

**Found by** an independent check of clients and connectors, by a model. A name pointed to a running instance for 5 s before the old one stopped.

**Cause.** Only a new socket looked the name up, so an open flow knew no other address until it had failed.

**Fix.** The flow that sends a service's host probes also looks its name up. A lookup at the first error would need a second error for the move, and hosts limit those to one a second.

**Cost.** One lookup in 2 s for each named service with flows.

**Test.** `an_open_udp_flow_moves_to_the_new_address_of_its_name_at_the_first_error`.
