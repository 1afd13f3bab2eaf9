# One view of the fleet, from the vehicles' own reports

## Problem

A dispatcher asks "which ambulance has a bad feed, and why?", and version 1's page could not say. It knew one node, so 12 vehicles showed as 4, 3 and 5.
It judged a vehicle by the packets that the node saw. A modem that never sent one did not exist, a feed that was 40 s old looked healthy, and a vehicle
that had moved looked stalled.

## How nodes share vehicles

Only the last option was built. The others were rejected by reasoning.

| Option | Result |
| --- | --- |
| Each vehicle reports to every gateway | A connection to each node, with probes on the satellite link, whose idle budget has 4 MB a month left. A new node would never learn of a silent vehicle |
| The page, or its gateway, fetches each `metrics_listen` | That port has no authentication and is meant for loopback, and it needs a list of nodes |
| A second QUIC port for gateways | A new key and firewall rule, and vehicles do not know the port |
| **Gateways poll each other's `listen` port** | No new configuration. The handshake must admit a gateway's certificate, so the application separates the roles: a certificate with one of the node's server names is never a vehicle |

Addresses come from the vehicles, which are not trusted. The 32 with the most votes are tried, one handshake a second in all: 30 silent addresses received 3.4 kB/s together.
A poll returns what the node has written since the last. The first returns its whole table.

## Which status wins

- Reports of one agent process have sequence numbers. Arrival times alone fail when a paused node reads an old report after its successor has reached another node.
- Otherwise the later report wins. A peer's times are shifted by the least difference of the clocks that its answers have shown.
- A status without a report wins only with packets 10 s later, because a forward may be on another node than the feed.
  For 2 minutes it keeps the previous report, and is unknown. Without that, a vehicle on 24 kbit/s links with a feed over a minute old was healthy after a failover, until its first report arrived.
- A status that is not refreshed for 10 s means silence if all nodes answer, and is unknown otherwise. This one rule covers a restart, a move to an absent node and a dead node.

## The feed's age

The transport's age is wrong in both directions for a resumable stream: it is small while a connector is paused, and grows on a dead gateway that the standby has already replaced. The
client's stream therefore records its write times. If the transport's age is under half of that age when the feed turns late, the reason names the backend.

## Cost

`perf record` of all three gateways for 15 s, release build, on a shared 32-core AMD EPYC virtual machine with a load of about 80, which the lab calls invalid:

| Scenario | Gateways | Background threads | Report parsing on workers |
| --- | --- | --- | --- |
| `programs/cost.toml --scale 0.1` | 2.12 cores | 1.6% | 0.05% |
| `programs/fleet_view.toml`: 2,400 vehicles, one sample a second | 1.27 cores | 7.8% | 1.5% |

Background threads also sample the links and watch credentials and connectors, as before. The profile does not separate the reports' packets from the others.
Running the commits before and after at the same time failed: the load reached 200, and both lost samples. In all three such pairs of `cost.toml` the new commit had the higher p99.9 age.
Alternating runs at `--scale 0.02` show no change of the age, and vary too much to resolve 2% of CPU time:

| Three runs each, of which one was invalid | Before | With reports |
| --- | --- | --- |
| Gateways, cores | 1.23, 1.03, 1.06 | 1.28, 1.03, 1.35 |
| Monitor age p99.9, ms | 40.8, 42.4, 40.7 | 43.2, 42.0, 40.2 |
| Metered bytes for each vehicle | 252, 252, 253 | 251, 251, 248 |
| Memory of three gateways, MiB | 243, 244, 248 | 264, 262, 262 |

The cost does not depend on the traffic, so it is resolved best with all 2,400 vehicles and almost no traffic. One build had a temporary switch that skipped `report_forever`, `update_peers` and `save_periodically`.
`programs/fleet_view.toml` ran alternately, three times on each of two 8-vCPU machines, without LTO. The generator lagged by 10 to 12 ms at p99.9, so only one run counts as valid; its packet counts are those of the others.

| | Without | With reports |
| --- | --- | --- |
| Gateways, cores | 0.74, 0.65, 0.61; 0.73, 0.71, 0.70 | 0.84, 0.74, 0.79; 0.87, 0.81, 0.96 |
| Packets received a second | 13,630 | 14,525 |
| Memory, MiB | 268 to 272 | 329 to 337 |
| Monitor age p99.9, ms | 41.3 to 42.3 | 41.6 to 42.8 |

A first attempt also skipped `Cluster::start`, which sets the verifier, so its gateways accepted no vehicle.

| Page of 2,400 vehicles, medians of 7 in three alternating rounds, ms | Version 1, one node | Now, three nodes |
| --- | --- | --- |
| Load | 465, 275, 273 | 304, 244, 370 |
| Next page | 346, 159, 195 | 153, 175, 308 |
| Search | 108, 84, 62 | 71, 63, 108 |
| One refresh from the server | 3, 12, 5 (86 kB) | 9, 8, 15 (149 kB) |

The load was about 110, and the new side was a development build. The first attempt took 475 ms to load and 20 ms for a refresh. It laid out all 100 rows, and built a JSON value
before writing it; both were changed together.

## Wrong guesses

- Every address that a vehicle lists was shown as a node. One vehicle of 2,400 with other addresses for the same nodes put three absent nodes on every page. An address with
  a tenth of the top's votes or fewer now counts only once it has answered.
- With every dead link a fault, 2,400 of 2,400 vehicles away from their station's Wi-Fi were degraded. Hence `optional`.
- A paused connector first read "the feed is delayed on wifi, cellular-a, …", which sent the dispatcher to the wrong end.
- The links' counters restart with each gateway and omit handshakes and headers, so monthly bytes have counters of their own.
