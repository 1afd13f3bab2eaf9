# Tunnel traffic left unencrypted after another program's rule, route or network

**Found by** an independent check of known bugs, by a model.

**How it showed.** On a foreign Wi-Fi with the backend's addresses, 20 of 20 datagrams of the router left in plaintext. So did a device's after
`ip rule add` without a priority, and the backend's after a more specific route on a connector's host. The first two gave only a warning.

**Cause.** Only routes and rules kept packets in the tunnel, and both were written to yield: an overlap or an earlier rule counted as intended.

**Fix.** Routing delivers, and a filter guarantees.

- The agent repeats its rules before any earlier rule, and an uplink's attached network has a route only from that uplink's address. A connector
  splits each better route into two halves that lead to its device.
- An nftables table drops a packet for the tunnel's networks on every interface but the device and the LANs. It covers the milliseconds before a repair,
  a stopped process, the priorities 0 to 4, the `local` table, and sockets that are bound to an uplink.

| Option | Why not |
| --- | --- |
| All rules at priority 0, which a later rule cannot precede | Not built. Rules of one priority keep the order of their creation, so a new exemption would follow the rule that it must precede. A route in `local` still wins, and IPv4 sends from a bound socket without any route |
| Only the filter | Not built. A plain `ip rule add` would stop the feed instead of exposing it |
| An XFRM policy that blocks | Not built. Its selector has no way to say "any interface but these" |
| No route at all to an uplink's overlapping network | Not built. Under `rp_filter=1`, Linux answers an ARP request only if the route back uses the same interface, so the link itself would fail |
| A mark for `trenza enroll` | Not built. Replies have no mark, and `rp_filter` drops them. A privileged source port selects the same rule in both directions |
| Running `nft` | The static program would need it on each router. The table goes through netlink |

The filter drops and does not reject: nftables cannot reject after routing, and TCP repairs a short loss.

**Cost.** Both hosts need `nf_tables`. With `0.0.0.0/0` in `routes`, other programs no longer reach an uplink's own network unless their packets are marked.
A stopped connector's host no longer passes the vehicles' packets on to another connector. If a firewall's flush meets a diverting rule,
packets are exposed until the next inspection, milliseconds later, and for good if the process is stopped.

**Test.** `no_route_rule_or_network_sends_a_packet_outside_the_tunnel` and the others in `tunnel/leaks.rs`; `the_rules_precede_each_earlier_rule_of_another_program`.
