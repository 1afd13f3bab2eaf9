# Measured violations of promise 3

The manual lists the kinds. These are the single measurements behind them, most of release 0.3 or an earlier build.

`trenza-lab explore --first-seed 20000000 --count 100000` simulates that many random fault schedules, with weak links and gateway faults,
in about four core-hours. These seeds guided no change. **77 failed,** all in promise 3, and none left a message unread. A schedule's worst stall is 0.68 of its bound at the 99th percentile.

| Kind | Schedules | With a `realtime` flow past the bound | Worst stall / bound | Its seed |
| --- | --- | --- | --- | --- |
| Few flows; a link weakens or changes its rate or RTT | 24 | 6 | 1.7 | 20089054 |
| The same with 75 flows | 16 | 1 | 3.8 | 20005102 |
| 75 flows; a crash or a partition | 11 | 0 | 7.7 | 20084182 |
| The same with few flows | 6 | 1 | 1.9 | 20031185 |
| 75 flows; outages and rebindings only | 7 | 0 | 1.8 | 20089500 |
| The same with few flows | 6 | 2 | 1.4 | 20030322 |
| The checker shows that no reaction of the sender could have avoided the stall | 6 | 2 | 2.0 | 20069338 |
| A vehicle lacks a gateway for 20.6 s while one is reachable | 1 | | | 20060791 |

The kinds follow from the faults and flows that remain in the reduced schedule, or in the whole one for six of them. The failures are not traced one by one.

Those runs excused a gateway's faults. The checker now holds every resumable flow to the bound through them. On the 10,000 seeds from 947000000, it fails 90 schedules at commit fc039405, and 102 on release 0.4.
The earlier checker fails at least 11 of them, against 6. At commit fdf7f4a, simulations of `crowded_cell`, `path_churn`, `slow_satellite`, `weak_links` and `nat_reboot_at_packet_limit` keep every promise,
as do `nat_reboot`, `node_faults`, `peak` and `peak_uniform` at `--scale 0.02`.
Of three full-size runs of `nat_reboot --tun` at commit fc039405 on 32 vCPUs, one was valid, with 6,291 stalls. The others overloaded the generator, and had 9,734 and 31,388. Release 0.4 had none in its one run on a quiet host.

Directed tests found the following. Some rows are from earlier builds, and stay until they are traced and fixed. On one of those, 70 TCP forwards on a
256 kbit/s satellite link had no margin: the worst stall was 0.995 of the bound.

| When | What happens | How often |
| --- | --- | --- |
| A saturated link with a 3 s queue falls to a twentieth of its rate | TCP stalls of up to 2.31 s against 1.21 s, and once 1.63 s on the `realtime` feed. UDP gaps of up to 3.46 s | TCP in 11 of 15 cases |
| The same fall with a 200 ms queue | A UDP gap of 1.35 s against 1.21 s | 1 of 21 |
| Both cells of 60 simulated `peak` vehicles fall to 333 kbit/s for each vehicle | 15 stalls pass the bound in all | 4 of 16 runs |
| The rate of two cells falls together | Flows other than the feed pass the bound, by a factor of 1.07 (`cell_rate_fall`) | 1 of 60 seeds |
| A link with 75 flows is weak, or recovers from that | Flows other than the feed pass the bound | 8 of the sweep's 160 runs: up to 43 stalls among 1,500 flows, and up to 657 when a deep queue falls from 12 Mbit/s to 250 kbit/s |
| 75 connections are dialled beside a feed's backlog on an only link of 256 kbit/s | The last are not open within the 30 s that a gateway's crash excuses | Seeds 8067711, 8083119 and 8097849, for example |
| The same with an RTT of 650 ms and 5% loss | Flows wait for up to 48 s for their first bytes (`handshakes_beside_a_feed`) | 12 of 700 seeds at commit eb38c21 |
| 60 vehicles connect in cells that give each 250 to 300 kbit/s | Flows stall for up to 1.85 times the bound while they connect | 0, 2, 2, 10 and 58 stalls in five simulations |
| A busy vehicle moves to satellite at a new address | A UDP gap of up to 3.4 s against 2.95 s | Twice in 32 runs of 7 vehicles |
| A gateway fails while the vehicle has only its satellite link, at 1% loss | A feed through a connector stalls for 3.1 s against 2.95 s, and for up to 3.8 s soon after another gateway's restart | Under 0.1% of simulated crashes, and none of 199 real ones; the second in two runs |
| The agent's or gateway's host is so busy that it pauses them repeatedly for some 300 ms | The links stop at their acknowledgment timeout, and UDP video passes its 3 s deadline | In simulation, and with emulated links that paused |
| An agent with 70 forwards restarts on a 256 kbit/s satellite uplink | The last forward needs over 17 s. With a downlink as slow, some TCP connections are reset after waiting 15 s | Always; resets in 5 of 8 |
| An only interface with a long RTT restarts some 23 times in a row, each time within three round trips | It uses up its connection IDs, and resumes over 5 s later | |
| A queue in front of every node is at its limit when a NAT reboots (`nat_reboot_at_packet_limit` with `upstream = true`) | Flows stall, and recover within 5 s of the rebinding's end | 4 to 12 stalls on 6 seeds |
| The nodes and the generator of `nat_reboot` saturate one machine | Flows stall after a rebinding | 1,774 stalls in one run on 8 vCPUs at scale 0.33 |
| A gateway fails while the only link's RTT is several seconds | The vehicle lacks a gateway for up to 21 s | 1 of 100,000 random schedules |
| An only link with 75 connections and 5% loss stalls for 10 s, and is then rebound | Stalls of up to 1.15 times the bound (`challenges_released_by_a_stall`) | 6 of 400 seeds |
| A node at half of its packet limit, behind a 1 s queue, pauses for 1.5 s | Status flows stall for up to 1.45 times the bound while the queue drains; no monitor does (`pause_behind_a_packet_limit`) | At most 1 stall on three seeds |
| The only node gets more packets than it can take, until a second is added | Status flows wait up to 22 s for a connection; no monitor stalls (`node_added_beside_a_full_one`) | About 1,150 stalls a run |
| Two gateways on virtual machines carry 120 `peak` vehicles each | Status flows stalled together, for up to 1.19 times the bound. The cause is unknown | 59 stalls at one moment of one run |
| The whole fleet runs through 24 gateways on virtual machines whose network delays packets by up to 400 ms | Video or status flows pass the bound by up to 9% after a gateway's pause or crash | 6 stalls in each of two runs, and 36 by up to 11% in 30 minutes of 361 vehicles |
| Nodes with 180,000 connections restart in turn, on separate hosts | One downlink flow stalled for 4.9 s. The cause is unknown | Once, and in no later run |
| 75 flows reopen their paths on a returning link of 562 ms and 5% loss | Stalls of up to 1.2 times the bound (`announcement_seen_as_a_copy`) | 12 of 600 seeds |

At commit 793ea53, 14 recorded runs of the programs had 989 starts and ends of faults of links, gateways, connectors and agents, with 20,932 connections and 910 uploads. They altered or repeated no byte of a stream, and gave no false
receipt or false clean end. **The checker reported 204 stalls and late resets.** Their kinds are model-labelled from the surrounding faults, and not traced one by one:

| When | Reports | Runs | Worst |
| --- | --- | --- | --- |
| A connector has had an outage, and a gateway stays cut off from it | 48 | 2 | 6.1 s |
| Links reach different gateways | 10 | 1 | 4.9 s |
| A direct flow waits for the verdict on its gateway | 12 | 3 | 2.7 s |
| An idle stream, or one that only receives, waits for that verdict | 10 | 4 and 1 | 2.6 s |
| A connector restarts without its state | 31 | 3 | 2.1 s |
| A gateway loses the connector | 44 | 4 | 1.6 s |
| Coverage returns to a backlog | 43 | 1 | 1.6 s |
| Faults of gateways overlap, a forward is on the standby's gateway, or a gateway redials a connector late | 6 | 2 | 1.4 s |

297 runs of earlier builds covered further faults. Times count only while a link and a gateway work:

| When | What happens | Runs |
| --- | --- | --- |
| Gateways fail while only the satellite link works | Direct flows wait for up to 10 s, and a `bulk` stream for up to 18 s | 8 of 12 |
| Links fail or return under load | A new connection's first byte, or a datagram, takes up to 1.9 times the bound, and an open TCP connection once 1.1 times. Not traced | 14 of 144 |
| Regular links are weak | The same take up to 2.1 and 1.3 times the bound. No open feed passes it in this or the previous row. Not traced | 7 of 48 |
| Coverage returns after 60 to 280 s, with the feeds' backlog and hundreds of new connections | Other streams wait for up to 25 s, `realtime` ones for up to 6.5 s, and video passes its deadline | 8 of 9 |
| A connector has restarted, and the vehicle does not know yet | New connections get a reset too | 3 |
| An agent of release 0.2 has a gateway that is cut off in one direction, or from the connector | It stays there for up to 15 s, about as long as the fault | 8 of 36 |
