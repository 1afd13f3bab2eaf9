# The tunnel judged ICMP errors by their sender, not by their quote

**Found by** independent checks of the tunnel and of routers, by a model.

**How it showed.** A device gave the backend's socket to another vehicle ECONNREFUSED and a lower MTU. Path MTU discovery failed in both directions when the router with the
small MTU had an address outside the vehicle's networks, or outside `routes` under `rp_filter`.

**Cause.** Neither end looked at the quoted destination. The connector, and the vehicle's kernel, checked the error's own source.

**Fix.** Both quoted addresses must belong to the tunnel and to that vehicle. A source that could not pass is replaced by the quoted destination, so that no vehicle can use another's address.

**Cost.** A traceroute from the backend shows such a router under the device's address.

**Test.** `a_vehicles_icmp_errors_pass_only_about_its_own_networks_and_from_them`, `an_error_from_a_router_outside_the_routes_gets_a_source_that_passes_rp_filter`.
