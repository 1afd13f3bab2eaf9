# The work that grows when a worker is late

## Problem

Gateways with 1.25 times their steady CPU time never recovered from a rebinding, and feeds took 30 s to become current after an outage.
The simulator showed neither, because its packet limit charges only for datagrams that a node receives.

## The collapse

Three gateways shared one core with 4,400 to 5,600 vehicles, and temporary counters counted their events. In the collapse, the core read 20,000 packets a second instead of 45,000 to 55,000.

| For each packet read | Steady | Collapsed, after a rebinding |
| --- | --- | --- |
| Packets sent | 0.75 | 1.6, the most that a step of the driver sends |
| Updates of a connection | 1.4 | 4 |
| Timers of pending validations | 0 | 1 |

So the capacity fell as the offered load rose by half. A temporary model then charged the simulated node 8 units for a datagram received, 9 for one sent, 5 for an update, 3 more for one of its paths, and 2 for a timer or a link's turn.
It collapsed like the real one. The table has the stalls of 400 vehicles in two rebindings, from seed 992000000. "Never" is a run that does not recover.

| Variant | 80% busy | 87% busy |
| --- | --- | --- |
| Before | Never, never | |
| Timers wait for the queue, alone | Never, 20 | |
| No copies during any report, alone | Never, 14 | |
| **All four below** | 56, 0, 2, 0, 0 | 1, 35, 16 |
| Without: a timer waits for its connection's queue | Never, 1, 9, 0, 11 | Never, 40, never |
| Without: no copies while the feed queue is delayed | 165, 1, 0, 0, 16 | Never, 16, never |
| Without: every challenge's timeout includes the queue | 132, 22, 5, 0, 0 | 1, 147, 16 |
| Without: the MTU is validated 3 s later | 214, 0, 39, 7, 0 | 12, 237, 22 |
| All four, and reports last two queue delays longer | 57, 0, 13, 0, 0 | 4, 37, 1 |
| That, and an overdue standby is presumed to have the primary's queue | 46, 0, 9, 2, 0 | 1, 36, 1 |

The last two were dropped. On real sockets, all six together had no stall with 4,400 vehicles on one core, where the next run without them had 38,717 and did not recover.

Shedding copies had been [rejected](overload-that-feeds-itself.md) while feeds shared the queue with other classes. The worker now says when the feed queue itself is delayed,
with a `bulk` rate below the minimum. That needs no new frame, and release 0.4 only slows its uploads for it.

## The outage

Half of the gateway's time went into writes of 11 to 16 bytes to its services. Feeds' backlogs held the windows, so all 71 status streams of each vehicle advanced by stall probes.
A probe has about 25 frames, so one batch of datagrams caused 1,600 writes, during which no feed was read. The socket held too few datagrams for the worker to measure a queue.

| 30 vehicles, a worker with an eleventh of a core; one run each on a busy host | Feeds current, s | Status flows current, s |
| --- | --- | --- |
| The four changes above | 10 | 12 |
| The writes go in slices of 64, with the feed queue read in between | 2.7, apart from later samples of up to 320 ms | Over 25 |
| Their wait is reported as a queue, behind which a probe has 256 bytes of each stream. The two were not run separately | 1.5 | 5.4 |

The general queue waits for the slices. Reading on would merge short writes, but a reset could then overtake bytes that were already acknowledged.

## Wrong guesses

- **Polling validations every 200 ms is the cause.** It is the largest timer after a rebinding, but the collapse also starts without one.
- **A short queue is more stable.** Discarding datagrams that had waited 150 ms left one of two seeds collapsed, with or without the changes to timers and copies.
- **The changes cost a third of the goodput at three times the capacity.** Five runs in a row said so, and the next pair said the opposite. The host had moved the capacity: at 24,500 and 30,200 packets a second, both builds deliver 4,100 and 5,400 kbit/s.

## The targets

| Check | Figure and method | Verdict, and cause of a miss |
| --- | --- | --- |
| Full-size `nat_reboot --tun` against 0.2 | Not measured again. Three earlier pairs on a quiet host: every check passed, with 1.11 times the packets, 1.31 to 1.35 times the CPU time and 2.33 times the memory. The gateways' steady need is unchanged, 6.4 to 7.3 cores against 6.7 | CPU time and memory missed. A standby doubles each vehicle's links, connections and streams, and no part dominates. Nothing was reduced |
| The same with gateways at 1.25 times their steady CPU time | Release builds on 32 quiet vCPUs, pinned at 35 s. Three runs at 1.19, 1.24 and 1.24 times: 51,746, 803 and 15,481 stalls; feed p99.9 4.8, 0.8 and 3.2 s; goodput from 45 to 48 s 43, 85 and 47%; every message delivered. Before, one run at 1.19: 439,660 stalls, 22.8 s, no recovery | Recovers, but missed. In the model, a rebinding needs 1.75 times the steady work for its 2 s, which exceeds 1.25 and what uploads and copies can yield. A validation passes the resulting queue twice |
| `nat_reboot_at_packet_limit`, 20 new seeds | 0 stalls on seeds 992000000 to 992000019, simulated | Met |
| A 20 s outage on a gateway that is 72% and 90% busy | The programs, release builds, quiet host, 12 runs; time until no sample is over 300 ms old. 64 to 78% busy: 0.8 to 1.3 s. 80 to 91%: 3.0 to 4.3 s in five runs, and 15.4 s in one at 86%. Before: 4.4 s at 67%, 11.2 at 72%, 20.7 at 82%, over 24 at 91% | Met in 11 of 12 runs; the other was not traced. Above 80%, status flows take 10 to over 24 s, since feeds go first and little capacity is spare. No test runs the whole case |
| 1.5 and 3 times the capacity, through the programs | 48 vehicles, one worker with a quarter of a core, `dev` builds, busy host, most runs with generator lag. At 1.5 times: 6,225, 4,543 and 5,615 kbit/s, feed p99.9 56 to 61 ms. At 3 times: 4,322, 3,197, 2,915 and 5,449 kbit/s; feed p99.9 58, 64 and 79 ms. No stall in the runs that printed the count. The host moved the capacity between 19,000 and 30,000 packets a second; at equal packet rates, 3 times gives 91 to 94% of the goodput of 1.5 times. Simulated with video at 1.6 times the capacity: 90% | Missed at 3 times, and unchanged. Video alone then exceeds the capacity, and only 14 to 29% of its frames are on time. Probably frames expire after a part was sent; that was not counted |
| "Stalls in an overload" | Simulated, five seeds: `pause_behind_a_packet_limit` 1 to 5 status stalls, `node_added_beside_a_full_one` 1,114 to 1,187, and no feed stall in either. Feeds at 80% with a rebinding: 5 to 97 stalls, against 25 to 105 | Open. Status flows wait behind feeds in a full queue. No arithmetic shows that this is unavoidable |
| "Many flows on one link" | `feed_backlog_beside_many_flows`, `many_dials_on_slow_link`, `handshakes_beside_a_feed` and `feed_backlog_through_both_gateways` still fail | Open; see [the classes of stalls](classes-of-stalls.md) |
| 75 flows on links that weaken and recover | `weakening_link` still fails. 7 of 10,000 schedules stall near a change of a link, by a median of 1.13 times the bound | Missed; no single cause is known |
| `explore`, 100,000 seeds | Not measured at that size. 3 of the 1,000 from 992000000 fail, with identical scores before and after these changes | Missed: about 400 in 100,000, three quarters after faults of gateways |
| A new feed while all gateways drain | The programs, one run: read after 0.02 s through a connector, and 0.52 s directly | Met |
| An idle vehicle's satellite link | The programs: 19 to 20 MB a month in six samples | Met |
| An idle vehicle's modems; satellite | One simulated hour: 645; 22 MB without loss, 662; 23 at 1%, and 724; 27 at 3% | Met up to 1% loss. At 3%, the modems miss 700 MB, probably through the probes that follow each loss |
| Throughput on a busy host | `compare --cases T2`, five cores with 15 busy loops: 91.4%, the median of three runs, one with emulator lag. No peer ran | Met, [without a feed on the link](throughput-on-a-busy-host.md) |
| Route probes on the link's budget | Not built. In the model's overload, stream packets to standbys rise from 0.5 to about 1.3 a second for each vehicle | Open. Presuming the primary's queue at an overdue standby gained nothing above the noise |
