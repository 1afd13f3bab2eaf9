# A class on a backup link never changed its gateway

Found by an independent check of the core, by a model. The modem had no coverage, a Wi-Fi link for `bulk` worked, and the satellite link lost its route to the primary gateway.
A direct feed delivered nothing and got no reset for all 50 s observed.

**Cause.** Gateways were compared on a backup link only if no link at all worked. The verdict, the order of dials and rebalancing counted only regular links, and a class that only backups permit had no shortfall.

**Fix.** If no link to a gateway carries a class in use, the comparison includes the backups that permit it, and so does the search with echo requests.
Dials and moves order gateways alike: one that serves the class, one that only carries it, the rest.

**Not chosen.** A standby connection alone starts no such comparison. It would be redialled over the restricted link after each verdict, and keep a metered link busy with probes.

**Cost.** Each of the two gateways gets eight probes a second on the backup until the verdict. While a class reaches no connected gateway, its backup gets an echo request of 22 bytes every 150 to 400 ms.

**Tests.** `class_on_a_backup_link_changes_its_gateway_beside_a_restricted_link` and `class_on_a_backup_link_leaves_a_primary_that_another_class_needs`.
`outage_of_a_backup_link_beside_a_restricted_link_closes_nothing` guards against a false verdict.
