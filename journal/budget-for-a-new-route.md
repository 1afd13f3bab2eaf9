# Opening a route needs only a budget

## Problem

When 8 of 24 gateways crashed at full size, the slowest tenth of their feeds lost 0.7 to 2.0 s, against 0.2 s for the typical one. About 30% of them lose the standby too.
Simulations of 300 vehicles on the same links, and 100 agent processes, showed these causes:

| Cause | Worst age |
| --- | --- |
| One sweep of eight echo requests for each silence. If those gateways were dead, one more was asked in each 150 ms, in order of ID | 2.1 s |
| The two gateways that were dialled died too. Blind dials then took 400 ms for each dead one | 1.0 s |
| One sweep in 400 ms. A probe timeout is about 50 ms, so a lost acknowledgment before the crash had often used it up | 0.53 to 0.76 s |
| A fixed 100 ms between the reply and the dial | Part of every case |
| Any report of a queue cancelled the early search, and a severe one the sweep. The first request then left 800 ms after the last link's failure | 1.5 to 1.9 s on gateways that stall and report, as saturated hosts do |

Each condition saved packets, and nothing bounded their sum. The sockets ignore ICMP, so a refusal takes as long as a silent drop.

## Design

One silence, one schedule of rounds and one token bucket for each interface replace the overdue time, the sweep and the restart check. What used to veto the search now delays it, by at most 1 s in all.
A completed handshake makes a silent route lose at once, without the 150 ms that a silence otherwise needs. A suspected standby is replaced before its verdict.

| Option | Verdict |
| --- | --- |
| Dial four gateways blindly on two interfaces | Not built. With half of the gateways dead, one vehicle in 30 would find none, and each NAT reboot would cost eight handshakes for each vehicle. An echo costs one round trip and 22 bytes |
| A warm third connection | Not built. It costs every gateway half as much memory again, and one feed in nine of a crashed gateway still loses all three when a third crash |
| Data before the handshake's confirmation | Not built. It saves one round trip of five, but the handshake's state would have to outlive the connection's establishment |
| Liveness for each process instance | Not built. The search needs it in one place, the end of its dial, where the handshake's own progress serves |

## Results

Worst age of a monitor sample in ms, on three seeds in virtual time. 300 vehicles and 24 gateways, on links of 30 ms with 0.5% loss, 60 ms with 2%, and a satellite.

| Fault | Before | After |
| --- | --- | --- |
| A third of the gateways crash | 526, 357, 418 | 273, 291, 261 |
| Half crash | 434, 479, 755 | 276, 272, 279 |
| The same with one modem | 701, 451, 732 | 295, 303, 318 |
| Half pause for 1.5 s | 434, 475, 418 | 304, 269, 279 |
| A site, and a third of the other | 2,097, 2,090, 2,077 | 304, 330, 370 |
| Six crash, and six more 1 s later | 740, 707, 722 | 268, 293, 270 |
| The same 150 ms apart, during the handshakes | 1,049, 790, 812 | 435, 516, 435 |
| Half crash under four samples a second | 466, 445, 446 | 394, 404, 392 |

A fleet's outage of 20 s costs 1% more bytes and as many dials. When half of the gateways pause, vehicles dial 230 times instead of 148, because they replace paused standbys.

On the programs, `many_gateways_crash.toml` on eight cores of a shared machine, alternately with release 0.5. Every run was invalid, because the generator lagged by 24 to 29 ms at p99.9, and by 268 ms in the last of 0.5.

| Worst age, ms | Release 0.5 | After, a development build |
| --- | --- | --- |
| A third crash | 423, 494, 638 | 296, 299, 319 |
| Half crash | 684, 453, 924 | 342, 358, 318 |

## Gateways that report a queue

A living standby that had reported a queue in the last 5 s got no hedge, so the loss of one gateway took longer than that of two. Four of 12 gateways crash at their packet limit, under video and uploads:

| A feed with ten unacknowledged writes and 200 ms of silence | Seeds with an age above 400 ms | Worst |
| --- | --- | --- |
| Waits for the route table | 6 of 12 | 720 |
| Asks the standby, unless the primary has reported a queue | 3 of 6 | 660 |
| Asks it, unless its latest report shows a queue (chosen, and the RTT must confirm that queue) | 3 of 12 | 606 |
| Always asks it | 0 of 6 | 299 |

The last changed nothing in five overloads of 120 dense feeds. It was not chosen because it also hedges a pause of 500 ms onto an overloaded standby, which `an_overloaded_standby_gets_a_hedge_only_for_a_failed_gateway` forbids.

Nine gateways at a packet limit each pause for 50 to 200 ms every 0.3 to 2.5 s, under 200 feeds:

| Worst age, ms | Three crash | Two pause for 1.5 s |
| --- | --- | --- |
| Before | 1,663, 1,870, 1,593 | 1,514, 1,512, 1,517 |
| The rounds and that hedge | 783, 736, 780 | 737, 464, 719 |
| Also [held reports](cost-of-a-rebinding.md) (as committed) | 736, 1,303, 903 | 639, 759, 786 |
| Also no delay of a dense feed's first round for a reported queue (not kept) | 737, 803, 580 | 1,272, 450, 509 |
| Also at most 100 ms of a report in a dense feed's probe timeout (not kept) | 736, 539, 809 | 394, 495, 474 |

In the two slowest traces of the fourth row, the dead gateway's first probe timeout came after 0.56 and 0.96 s. It had paused for 100 ms shortly before, and a vehicle added its report in full to each timeout.
With the limit, the crashes' p99.9 over 7 s was about 315 ms, against 363 to 606 without it and about 1,400 before. But a sparse feed beside 74 other connections counts as dense too,
and `packet_rate_returns_to_its_earlier_level_after_an_outage` failed in that build. The report itself has to be shorter.

Without that delay of the first round, one seed of `overload_ends_behind_an_upstream_queue_of_seconds` had 12 stalls after its overload should have ended.

The target of 400 ms is missed there. In the two slowest traces of the last row, the other gateway was alive but had stalled itself, so it got no hedge, and the route table waited its 500 ms beside a reported queue.

## The overload that pulls the other way

A NAT reboots under 594 sparse feeds, on three gateways that they keep 80% busy. Dials after the reboot and stalls past the bound, on six seeds:

| Variant | Dials | Stalls |
| --- | --- | --- |
| Before | 27 to 64 | 119, 78, 84, 81, 15, 2 |
| The rounds | 64 to 140 | 233, 111, 159, 200, 19, 26 |
| Without requests to the connected gateways | 35 to 95 | 33, 94, 163, 124, 1, 5 |
| With them 600 ms later, twice the delay for a reported queue, and blind dials after 6 s | 35 to 89 | 37, 97, 155, 126, 11, 52 |
| The rounds, and gateways delay their replies by their feed queue | 0 to 3 | 31, 64, 124, 149, 5, 6 |
| The same with twice that delay | 0 to 4 | 57, 62, 122, 169, 15, 10 |

Closer to the limit, at 1,360 packets a second instead of 1,540, twelve seeds had 154 stalls on average before, and 191 with the delayed replies: the requests themselves were the load.
Rounds now start with an interval as long as the silence so far, and a connected gateway is asked only 400 ms after its failure. That gave 100. Single seeds range from 0 to 500.
Asking a connected gateway only after 2 s, unless another has answered, was not kept: three tests on fixed seeds failed with it, and were not traced.

## Wrong guesses

- **An overloaded cluster replies late, and so limits the handshakes by itself.** It replied in 46 ms while its feeds waited for 300. A request goes to a worker's general socket, which was nearly empty. No delay at the vehicle made up for that. The gateway now holds its reply back.
- **The failure of the last link should start a round at once.** It does so 50 ms before the living standby's next answer, so each loss of one gateway cost 16 requests.
- **Any packet since the silence's start shows a rebinding.** After a false timeout just before the crash, the dead gateway's last packets delayed each dial by 90 ms. Only packets after the request count.
- **A reply from a connected gateway shows a restart.** On a link of 650 ms, the request often preceded the connection. The needless handshakes made the search for a gateway that reaches the connector miss its 60 s.
- **The end of a search may cancel its dial.** A stateless reset of the old connection also ends it, once 15 ms before the new handshake's confirmation.

## Left

- A sparse feed notices the fault only with its next sample, and waits three probe timeouts. At four samples a second, its worst age is about 400 ms.
- A gateway that dies just after its handshake costs a second failover, about 200 ms more.
- A primary whose uplink is cut keeps sending, which delays the dial by a probe timeout: 200 ms at an RTT of 175 ms. Counting only the standby's packets made `two_gateways_cut_off_on_a_slow_link` fail at 1.22 times its bound instead of passing at 0.94. That was not traced, and not kept.
