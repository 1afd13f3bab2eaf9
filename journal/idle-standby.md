# What an idle standby and an idle vehicle cost

## Problem

`nat_reboot` saturated hosts on which 6558d14, without a standby, passed. An idle agent with three gateways used 1.8 GB a month on its modems, against a budget of 700 MB.

## Counting

Packets that a vehicle of `nat_reboot` sends in a second at c840116, simulated at scale 0.01, by their frames:

| Packet | Steady | In the 3 s of a rebinding |
| --- | --- | --- |
| To the primary: data, copies, acknowledgments and reports | 6.3 | 6.4 |
| To the primary: probes | 0.58 | 1.72 |
| To the primary: PATH_RESPONSE | 0 | 0.82 |
| To the standby: probes | 0.51 | 0.72 |
| To the standby: reports of the downlink feed, and acknowledgments | 0.63 | 0.56 |
| To the standby: PATH_RESPONSE | 0 | 0.72 |

The standby is the whole excess of 17%. Hedges, stall probes and redials were the suspects, but are negligible until a queue exists.

The memory is no leak. A histogram of the nodes' live blocks gives about 35 kB for each vehicle: 7.8 kB in 3.2 links, 4.8 kB in blocks of a stream's size, 4.2 kB in the lab's feeds, 3.1 kB in two
connections, and 4.2 kB in path IDs and connection IDs. The standby doubles each of these, and the resumable streams are new. No block dominates, so 1.5 times the memory of 6558d14 is out of reach with a standing connection.
Dialling the standby only at a failure would put a handshake for each vehicle into the recovery, and was not built.

An idle agent's modems carried, in MB a month: 640 for the fastest link's probes, 630 for reports, 270 for the second modem and 210 for the standby.

## Changes

| Change, each on top of the previous | Idle vehicle without reports, all links, MB a month at 0%; 1% loss | `nat_reboot` at scale 0.03, packets a second received (6558d14: 8,483) |
| --- | --- | --- |
| c840116 | about 1,150 | 9,957 |
| Spare links get one probe for each 8 KiB of traffic, and a server takes one RTT sample for each 1,600 bytes | 728 | |
| The second modem keeps 2 s until two minutes pass without traffic. The fastest then has 680 ms instead of 600 | 651; 851 | 9,338 |
| The answer to an idle link's probe repeats no old ranges; a dormant link is not verified after a short failure | 650; 697 | |
| Instead of that exception, one lost probe never fails a link | 650; 670 | 9,338 |

- The first variant failed two tests of faults shortly after traffic. That led to the delay, and to an interval that grows by an eighth in each period.
- The cost of loss was a surprise. Probes are at least 100 ms apart, but a link with an RTT of 40 ms failed 138 ms after a lost one, just before the second was answered. Each such failure cost ten probes.
- RECEIVE_TIME is 8 of an answer's 51 bytes, but its absence marks a raced packet, so it stays.
- Boxing a stream's router and backlog took the simulated heap from 42.3 to 40.7 MiB; 6558d14 has 17.8.

G1 to G3, F1 to F4 and R1 miss no goal on three seeds that they met before. None of 600 random schedules from seed 910000000 fails, before or after.
`dials_into_a_stalled_modem` fails on 6 of 150 seeds before and on 5 after, but its own seed now fails.

## Cost

An idle vehicle notices a dead standby or second modem after up to 25 s instead of 2 s. If both of its modems fail at once, it has 80 ms less of the recovery bound for lost probes.
A feed of over 4 kB/s keeps the earlier intervals.

## Left

These changes alone do not end the collapse. One full-size `nat_reboot --tun` of each build on 32 vCPUs, before the gateways measured their queues:

| Build | Packets a second received | Cores: gateways; generator | Memory, MiB | Result |
| --- | --- | --- | --- | --- |
| 6558d14 | 301,000 | 4.9; 8.3 | 823 | Every check passes |
| With these changes | 421,000 | 9.0; 16.4 | 2,862 | Invalid: 70,124 stalls, 39 closes and 5.1 million drops at the gateways' sockets |

Packets are not the whole cost. At scale 0.05 on real sockets, c840116's gateways took 1.5 times the user time of 6558d14 for 1.17 times the packets, in one pair of runs. That was not profiled.

With 3% loss on every link, an idle vehicle still uses about 725 MB and 31 MB.

## Several backups

With only backup links, the best one became the mirror, and the next got the feed as if it were regular: the satellite link, once one modem had failed. The backup with the lowest unloaded RTT now counts as regular.
The predicted arrival was not used for that choice, since one lost packet on a modem with an RTT of 150 ms ranks it behind the satellite link.

## A false gateway failure

With both the rarer standby probes and the link's bypass budget, a client that changed to its gateway's other address on a link with an RTT of 300 ms and 5% loss could close its connection with `GatewayFailed`.

| Part of the budget removed | Closes in 200 simulated runs, with the fault's time in steps of 13 ms |
| --- | --- |
| None | 2 |
| The cost of silence | 2 |
| The 100 ms between the probes of a suspect link | Not counted; two other tests fail |
| The 100 ms between the probes of an unproven link (chosen) | 0 |

Each removal passes `change_to_the_other_address_on_a_lossy_link_closes_no_connection`. The counts are too small to exclude chance, and the mechanism was not traced.
In 1,800 runs with steps of 3 ms, 11 closed before the chosen change and none after it. Neighbouring runs are correlated: the 11 closes fall on 4 distinct times.

## Full size, with measured queues

Stalls of `nat_reboot --tun` in alternating runs on 32 vCPUs. An asterisk marks a run whose generator lagged.

| Earlier build | Its stalls | New build | Its stalls |
| --- | --- | --- | --- |
| c840116 | 0; 246,908*; 257,648* | 8a73635 | 458; 84,490*; 42,187* |
| 6558d14 | 16,103*; 0; 0 | fdf7f4a | 95,832*; 17,954*; 14,318* |

The gateways still take 7.3 to 7.8 cores and 2.0 to 2.2 GB in the better runs, against 5.0 and 0.9 for 6558d14. That steady cost is the next thing to profile.
