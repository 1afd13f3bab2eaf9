# Routing a vehicle's traffic into the tunnel, and nowhere else

## Problem

The host must send a tunnelled prefix to the TUN device, but not the tunnel's own packets, even when a gateway or the name server lies in that prefix.
Nothing may take the default route while the agent is stopped, and no global `sysctl` may change.

## Options

| Option | Result |
| --- | --- |
| Routes in the main table, with a host route for each gateway | Not built. A vehicle has several links, each with its own next hop, and a gateway's name may resolve to a new address at any time |
| A firewall mark on the outer sockets | Not built. Replies have no mark, so `rp_filter=1` drops them unless `src_valid_mark` and a connection mark are set: a global setting and a firewall rule |
| A rule for the agent's user | Not built. An agent that runs as root would exempt every root program, and the reverse path check always uses root's ID |
| A rule for each link's source address | Not built. While an IPv6 route refuses, the kernel picks a source and looks the route up again, so any program's packets could get the uplink's address and leave in the clear |
| Rules for a link's interface, and for its address with a gateway's UDP port | Chosen. The reverse path check swaps a reply's ports and finds the same rule |

The connector needs no rule, since gateways are not in `vehicle_networks`. Its routes are in the main table, where routing daemons see them.

## Details that tests or the kernel decided

- The first exemptions also had `iif lo`. `ip route get` gave the right answers, but under `rp_filter=1` every DNS reply was dropped (`IPReversePathFilter` counted 4 of 4).
  With `from ADDRESS iif lo` alone, or `from ADDRESS dport 53` alone, the replies arrived. The kernel reads an incoming packet's ports only if some rule with ports lacks `iif lo`.
  Only a test with real packets could show this.
- Each tunnelled prefix also has an `unreachable` route with a worse metric, which outlives the process. A persistent device would drop packets silently instead, and a program's `connect` would wait for its timeout.
- An attached network inside a tunnelled prefix gets a copy of its route in the tunnel's table. A `throw` route would stay after the vehicle had left that Wi-Fi with its agent stopped, and lead to the default route.
  Only networks that hold one of the host's own addresses count, so a DHCP server's classless routes attract nothing.
- Packets from the tunnel may not use the default route. While the LAN's interface was down, they would have left through a cellular link.
  `suppress_prefixlength 0` on the main table was not enough: an uplink's `10.0.0.0/8` still took them. They now have a table with copies of the routes that use no uplink.
  Refusing each of an uplink's routes was not built, since a new route would leak until its notification was handled.
- An uplink's attached network took the LAN's packets too. Its copy is now in a table for the host's own packets, which still need the station's devices.
  That table repeats the tunnel's routes, because a table with only a carrier's large network would hide the more specific LAN.
- Another program's earlier rule is named in the status. The default priority moved from 7470 to 747, before mwan3's 1001.
- The rules and the refusing routes have the protocol `kernel`, which systemd-networkd does not remove (systemd pull request 19287). Other removals are repaired from netlink notifications.
  Between a flush and its repair, `throw` routes in the main table refuse. Only outer packets have a rule after the main table's, which leads to copies of the hidden routes.
- A multi-queue TUN device accepts a second process's queues without an error, and gives it half of the flows. An abstract socket with the device's name is therefore the lock.

## A main table that refuses without any rule

The first version gave each tunnelled prefix one route of the worst metric in the main table. After `ip rule flush`, any equal or longer prefix took its packets: the default route with `0.0.0.0/0`, or a DHCP server's classless route.

| Option | Result |
| --- | --- |
| The same prefix with the best metric | Not built, except for host routes. `ip route add default` would fail with EEXIST, and `ip route replace` would remove ours |
| Routes to the device in the main or the `local` table, which sockets bound to a link skip | Not built. Links may be bound to an address instead, and `rp_filter=1` checks replies without the interface |
| Rules of priority 0, which `ip rule flush` skips | Not built. Programs that flush through netlink remove them too, and an administrator could no longer put a rule first |
| An nftables chain that drops | Not built. It needs another kernel module, repeats every exemption, and a firewall's reload flushes it at the same moment |
| A `throw` route for both halves of each rival prefix | Chosen. It wins at any metric, and replaced the choice between `unreachable` and `throw` by the gateways' addresses |

A feared cost did not occur: other programs can still add routes through a hidden network. IPv4 skips routes of global scope when it resolves a next hop, and IPv6 skips those of another interface if the request names one.
The rules and the main table now each suffice alone. A route that appears while the rules are missing is hidden by the same pass that restores them.

The host's open connections had a second leak: they followed an uplink's new attached network. A rule for each inner source address now keeps them in the tunnel.

## A stall that was the test's own

With a failed connector, TCP towards the vehicle stalled for 3.04 s in 5 of 8 runs, while a call on the same path lost nothing. The first guess was the sum of TCP's first four timeouts, which is also 3 s.
A capture showed that the backend got SACKs and never retransmitted. Removing the connector's port had changed the address of the backend's bridge and emptied its neighbour table, so one segment waited for three
ARP requests, and Linux retransmits nothing that is still in its own queues. With a fixed bridge address, the longest gap in 16 runs of each connector's loss was 368 ms.
Two controls confirm it. With plain kernel routers and no tunnel, the same bridge stalled TCP for 3.08 to 3.10 s in 3 of 3 runs, and UDP for 0.1 s.
With the tunnel, and the backend on a host of its own behind a bridge without a fixed address, the longest gap in 8 losses was 0.32 s.

## Networks in certificates

RFC 3779's address extension was the first choice. It was not tried, because that RFC requires each issuer to hold the addresses too, and existing authorities have no such extension.
A URI as a subject alternative name is accepted by every earlier release, is shown by `openssl x509 -text`, and can be issued by any authority.

"The later certificate" compares `notBefore`, which counts whole seconds. A revocation and a new assignment by a script fall in the same second, so the authority makes each
certificate begin at least a second after every earlier one with its name or one of its addresses. Certificates are backdated by a day, which leaves room for that.
