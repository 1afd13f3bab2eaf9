# A connection on a former gateway doubled the idle usage

**Found by** an independent check, by a model. Two idle modems used about 1,770 MB a month instead of 920 while a direct connection stayed on a gateway that the vehicle had left.

**Cause.** Each gateway with a connection in use had its fastest link probed every 0.6 s, to find a rebinding within the bound.

**Fix.** The primary's probes test the same interfaces. A gateway that has only superseded connections is therefore probed every 5 s on its fastest link and every 25 s on the others,
and at once when the primary's link has a timeout or a new address. That needs two healthy regular links to both gateways: the second covers a fault of one NAT mapping or route, which the primary's probes cannot show.

| Considered | Why not |
| --- | --- |
| The same for a connection that avoids the primary | It carries resumable streams, whose gateway's crash must be found within the bound |
| The standby's 25 s on the fastest link too | An idle client of a direct service would learn of that gateway's crash after 27 s |
| Hourly probes of its backup link, as for the standby | Not built. Each lost probe of a modem would then cost a path validation on satellite |

**Cost.** An idle connection there ends up to 8 s after its gateway's crash, instead of 3 s. With one modem, the usage is as before. The backup link still keeps two NAT mappings, for 35 MB a month in simulation.

**Tests.** `connection_on_a_former_gateway_adds_little_to_the_idle_usage`, `idle_connection_on_a_former_gateway_keeps_the_bound_after_faults_of_the_modems`,
`crash_of_a_former_gateway_ends_its_idle_connection_within_8_s`, and `idle_usage_with_connection_on_former_gateway` with the programs.
