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
| Any report of a queue cancelled the early search, and a severe one the sweep. The first request then left 800 ms after the last link's failure | By reading. Saturated hosts report often, so this is the likely cause at full size |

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

## Wrong guesses

- **An overloaded cluster replies late, and so limits the handshakes by itself.** It replied in 46 ms while its feeds waited for 300. A request goes to a worker's general socket, which was nearly empty. No delay at the vehicle made up for that. The gateway now holds its reply back.
- **The failure of the last link should start a round at once.** It does so 50 ms before the living standby's next answer, so each loss of one gateway cost 16 requests.
- **Any packet since the silence's start shows a rebinding.** After a false timeout just before the crash, the dead gateway's last packets delayed each dial by 90 ms. Only packets after the request count.
- **A reply from a connected gateway shows a restart.** On a link of 650 ms, the request often preceded the connection. The needless handshakes made the search for a gateway that reaches the connector miss its 60 s.
- **The end of a search may cancel its dial.** A stateless reset of the old connection also ends it, once 15 ms before the new handshake's confirmation.

## Left

- A sparse feed notices the fault only with its next sample, and waits three probe timeouts. At four samples a second, its worst age is about 400 ms.
- A gateway that dies just after its handshake costs a second failover, about 200 ms more.
