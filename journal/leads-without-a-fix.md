# Leads that have no fix

They came from [independent checks](checks-of-the-first-fixes-of-0-6.md), by models.

## An IPv6 route without its device

It is real. With `::/0` in `routes`, `ip route add default via 2001:db8::1` gets the tunnel's device, or fails while the agent is stopped. Linux resolves the next hop through the rules, and the uplink's network must lead into the tunnel there.
That lookup differs from a packet's only in having neither a source nor an input interface. Telling it apart would take three jumps and a further priority before the rules that keep packets encrypted, and was not built.
With `dev`, the route is right. The expected failure is `known_issue_an_ipv6_route_without_a_device_gets_the_uplink_of_its_next_hop`.

A related lead did not reproduce: with the agent stopped and `rp_filter` at 1 or 2, unicast DHCP replies from an address in `routes` arrived.

## Repeated `ip rule add` without a priority

It is real. Linux gives such a rule the priority before the first one after `local` (`fib_default_rule_pref`), and the agent then takes the five before that. After about 125 rules no priority is left. The filter still drops
the packets that would leave unencrypted, and the tunnel is `down`. Deleting the rules restores it. The expected failure is `known_issue_the_rules_precede_any_number_of_rules_without_a_priority`.

| Option | Why not |
| --- | --- |
| Fewer priorities for the early rules | An exemption must precede the lookup, and jump to a later priority. Three would last 187 rules |
| All rules at priority 0, where later ones follow them | A jump needs a greater priority, so the agent's own packets would skip the other program's rules there, which select their uplink |
| Move the other program's rule | Its `ip rule del` may name the priority, and its order among its own rules would change |

## Events after a failover to a gateway with a wrong clock

They get that gateway's time, including those that the vehicle had not yet sent, as the manual says. The vehicle cannot tell this from a failover away from a wrong clock, after which the same step is the correction.
Its own system clock could be a third witness, but the gateway also dates the stalls in reports and its `contact` events, and limits every time to its own present. Events on the true time would then be listed apart from
their own stalls, or all at one instant. This was read in the source, and not run.

## False marks on a container's overlay, ZFS or UBIFS

Where sysfs names no disk, a new mount namespace looks the same whether or not the disk has lost power in between. `a_truncated_file_is_marked_if_the_overlay_and_the_mount_namespace_are_new` needs the mark, and
`an_unlogged_file_is_marked_in_a_new_mount_namespace_but_not_on_the_same_mount` gets it falsely, from the same boot ID and a new mount ID. A false mark loses nothing, and a missing one does.
ZFS and UBIFS may have other evidence of a mount's lifetime. Neither was available for a test, so nothing was built on it. The root file system of process 1 [has such evidence](restart-marked-files-on-the-root-file-system.md), whatever its type.
