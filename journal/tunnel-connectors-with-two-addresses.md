# Vehicles missed connectors whose names had two addresses

**Found by** an independent check of the tunnel, by a model.

**How it showed.** Each of four connectors' names had an A and an AAAA record. Without any fault, 2 to 4 of 6 vehicles never connected to one of them, and were cut off when the backend routed there.

**Cause.** The gateway gave each address an index, and the agent asks for four.

**Fix.** An index now names a process. Addresses with one instance ID share it, and so do a name's IPv4 and IPv6 address unless they have shown different IDs. A connected process beyond the fourth index takes that of an unconnected address.
Numbering only the connected processes would be simpler, but two gateways that reach different connectors would then disagree, and [the standby's answer](tunnel-connector-behind-one-gateway.md) could be for a connector that the vehicle has.

**Cost.** None. Only the gateway changes, so agents of release 0.5 get the fix too.

**Test.** `tunnel_connectors_with_two_addresses`, and the unit tests of `process_indexes.rs`, which try every subset of connected addresses.
