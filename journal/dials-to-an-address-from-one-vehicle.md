# One vehicle made gateways dial any address

**Found by** the project's own security notes.

**How it showed.** Without `peers`, every node sent a handshake each second to an address in one vehicle's report.

**Cause.** One vote sufficed for an address.

**Fix.** Once over ten vehicles report, an address with a single vote is not dialled. A new node that only one vehicle lists so far would then stay unknown,
so such addresses are dialled while more authenticated nodes poll this one than it has found. One that has answered is kept.

**Cost.** Two nodes whose only common vehicle is one of over ten at each need `peers`.

**Still open.** Two keys suffice, and one does in a fleet of up to ten, or while a node polls that cannot be reached in return. With one vehicle, a gateway sees the same report whether the second address is a node or a victim. Only a packet to it
tells them apart, and commit 6fe6360 promises that nodes find each other so (`nodes_find_each_other_through_one_vehicle`). A statement signed by the other node would not help: a node behind a NAT
learns its public address only from vehicles, and released agents relay none.

**Tests.** `fleet::discovery`. `dial_to_address_from_vehicle` is the expected failure.

An independent check, by a model, agrees that a gateway cannot tell the two addresses apart with released agents. The same holds in a large fleet, so the cost is higher than stated: a node that is only the standby of one vehicle
gets no report and polls nobody. It lists no vehicle, and the others do not list it, whereas commit 6fe6360 found it. A second vehicle or `peers` ends that. A fix needs agents to give their addresses to the standby too,
which was not tried. `a_node_that_is_only_one_vehicles_standby_lists_the_fleet` is the expected failure.

## Undone, and restored

Commit d885637 removed the rule, because it narrows two promises of commit 6fe6360: a node polls the 32 addresses that the most vehicles list, and every node lists every vehicle. The old fault needs a stolen key, and was documented.

| Considered | Why it does not restore them |
| --- | --- |
| Agents give their addresses to the standby | Released agents do not. A third node is nobody's standby, and two nodes with over ten vehicles each still ignore their common vehicle |
| Agents report only addresses at which a gateway has answered | The check with an unmodified agent would pass, but a stolen key's holder writes the report itself. A dead node would no longer be named |

An honest released agent with a new node and a liar send the same bytes, and the new node knows no address to poll. The promise requires a packet in the first case, so no rule withholds it in the second.
One of the two bugs therefore stays. The rule is back, because any one of 2,400 keys could otherwise direct the gateways' packets, whereas the node is missing only while a single vehicle lists it. `peers` removes both.

`a_node_that_is_only_one_vehicles_standby_lists_the_fleet` could never pass: its vehicle listed the emulator's ports, which answer no node. It now lists the nodes' own, with the same assertion and limit.
It passes with commit 6fe6360, fails with the rule, and passes without it.
