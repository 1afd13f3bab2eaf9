# `peers` instead of discovery through vehicles

**Problem.** Gateways polled the addresses that vehicles listed. Votes, a quorum, a rate limit and a search for missing nodes
narrowed what a stolen vehicle key could make them dial, but did not end it (`dials-to-an-address-from-one-vehicle.md`).
A lying vehicle and the first vehicle of a new node send the same report.

**Decision.** A node dials only `peers`. Without that key it uses `nodes.json`, which holds only addresses at which a node has
authenticated, and which is no longer written.

| Rejected option | Reason |
| --- | --- |
| Require the key | An upgraded gateway would not start, and would carry no feed |
| Learn addresses from authenticated nodes' polls | A poll's source port is not the `listen` port, so the sender would have to name addresses, and a removed node would never leave |
| Keep recording the nodes in `peers` | Removing the key would bring back nodes that no configuration names |

A cluster without the key and without a record loses its common view, so a node warns once when a vehicle lists several gateways.
The lab's gateways relied on discovery, and now get `peers`.
