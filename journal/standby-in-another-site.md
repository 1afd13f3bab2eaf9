# The standby is in another site

## Problem

The primary and the standby were the two best gateways by rendezvous hashing. With two equal sites, half of the vehicles had both in one, and that site's loss left
their feeds with gaps of 1.6 to 1.9 s in `site_loss.toml`. A vehicle also dialled every gateway at each start, to end its predecessor's connections.

## How a vehicle learns sites

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Sites in `agent.toml` | Thousands of files to change, and a host name with many addresses has no place for them |
| A directory from the gateway | A gateway knows its peers' internal addresses, not those that vehicles dial through NAT and DNS |
| The site in echo replies | One packet to every gateway, unauthenticated, and a second way to learn one fact |
| **A transport parameter, and dials in order of rank** | Authenticated, and ignored by older peers. Two equal sites take two handshakes on average. The result is saved |

The order of a dial alternates between known sites. That one change gives the standby's dial another site first, and makes a lost site cost each dial one candidate
instead of all of its own. The standby's code did not change. A first standby in the same site is kept until a better one has answered, since it still covers one gateway's loss.

Rebalancing used to move the standby to the better gateway and then promote it. For a better gateway in the primary's site, that would put both in one site for
3 s or more, so it gets a trial connection instead.

## Results

In virtual time, on development builds:

| `site_loss.toml` | Worst age at the crash | `gateway_outage_ms` |
| --- | --- | --- |
| Sites, before the route table; one seed | 187 ms | 6.4 s |
| With the route table; nine seeds | 185 to 269 ms | 3.6 to 6.7 s |
| With a second dial after a rebinding, and later changes of the route table; ten seeds | 185 to 205 ms | 3.7 to 5.0 s |

Between the last two rows, one change raised the worst age to 559 to 678 ms on every seed: a dead primary's last working link is the satellite, and its status ended the feed's copies.
No test ran this scenario then. The last row was measured with a one-line correction of that.

`national.toml` at full size passed every check on its own seed, just after the second dial was added: ages of 23, 38 and 144 ms at p99, p99.9 and p99.99, a longest gap of 222 ms,
and an outage of 4.6 s. The simulation took 100 minutes of CPU time and 8 GB. Its nodes have no CPU limit, so it says nothing about the surviving site's load.

## Wrong guesses

- **Fewer notifications would mean fewer dials.** They had also identified every address. Without them, each modem outage of 2 s made the address check dial all unidentified
  candidates, and one of those connections became the successor of a failed primary. Beyond six addresses, the check now tries only those of the gateway's name.
- **An installed standby stays.** It was closed at once, because the application still held the old one and had not asked for the next. It now has a second for that.
- **The slow reconnections were the verdict's.** Three of nine seeds had a `gateway_outage_ms` of 5.8 to 6.7 s against 5 s. In both traces that were read, the verdict came after 2.4 to 2.6 s,
  and a NAT then rebound the only working link during a handshake. The server ignores the rest of such a handshake, and the dial never tried one route twice, so it waited
  3 s. A dial now tries the route again once the link's reported address has changed.
- **A better-ranked standby is never worse.** During a partition between the sites, the standby is some streams' only route. The route table now suspends its replacement and its promotion.

## Load balancers that hash source addresses

Such a balancer stalls a feed for 4 s at an address change. Forwarding the packets to their node needs a shared key, an authenticated encapsulation in both directions and a lower MTU,
and would make a connection depend on several nodes, with no standby. It was not built. No configuration file shows the set-up, and refusing to serve a running vehicle would be worse
than the stall, so the agent reports it. It needs the node ID and the uptime: without the second, a restart with a new `node_id` would look the same.
