# A connection on a former gateway doubled the idle usage

**Found by** an independent check, by a model. Two idle modems used about 1,770 MB a month instead of 920 while a direct connection stayed on a gateway that the vehicle had left.

**Cause.** Each gateway with a connection in use had its fastest link probed every 0.6 s, to find a rebinding within the bound.

**Tried, and undone.** The primary's probes test the same interfaces. A gateway that had only superseded connections was therefore probed every 5 s on its fastest link and every 25 s on the others,
and at once when the primary's link had a timeout or a new address. In simulation, the usage fell from 1,211 to under 750 MB.

An independent check of that change, by a model, showed that it broke promise 3. A NAT that loses its state and keeps its ports shows the primary's link neither a timeout nor a new address, and drops the former gateway's packets until that gateway's next probe.
10 of 14 messages from a service then waited past the bound of 1.12 s, for up to 4.5 s, against at most 0.58 s before. Rebindings of only that gateway's mappings took up to 4.7 s.
`known_issue_no_movable_feed_stalls_at_a_nat_reboot_on_busy_nodes` passed while that change was in, for no traced reason, and has its one stall again. The change's simulated test of the usage was deleted with it.

**Why it stays.** Each gateway has its own NAT mapping, which only a packet to that gateway tests. So the bound costs each gateway with an open connection the same probes.

**Tests.** `idle_usage_with_connection_on_former_gateway` and `idle_usage_of_only_modem_with_former_gateway` are expected to fail.
`idle_connection_on_a_former_gateway_keeps_the_bound_after_faults_of_the_modems` and `crash_of_a_former_gateway_ends_its_idle_connection_within_3_s` guard a part of what a fix must keep. They lack the NAT that keeps its ports.
