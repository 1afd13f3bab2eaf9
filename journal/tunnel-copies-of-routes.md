# The tunnel's copies of routes differed from their originals

**Found by** an independent check of routers, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A device behind `prohibit`, `blackhole` or `unreachable` stayed reachable from the tunnel, and a route's MTU was ignored | The inbound table copied only routes with an interface, and only their next hop | It copies refusing routes and MTUs | `packets_from_the_tunnel_obey_refusing_routes_and_a_routes_mtu` |
| A route via the router's own address made the tunnel `down` | Linux refuses such a next hop with `onlink` | The copy has no next hop, which is what the original means | `a_route_via_the_hosts_own_address_leads_to_its_link` |
| One ICMPv6 Packet Too Big made the tunnel `down` for 600 s | A dump includes the kernel's cached path MTUs, which the tunnel tried to delete | Cloned routes are skipped | `a_learnt_path_mtu_is_no_route_of_the_tunnel` |
| A translating router sent from `docker0`'s address | It took the first address that was no uplink's | It prefers an attached network of the certificate's size, since translation is one to one | `a_translating_router_sends_from_the_lan_that_has_its_networks_size` |

**Cost.** None measured. Of two LANs with that size, the first is still chosen.
