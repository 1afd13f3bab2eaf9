# The cost of a rebinding, and the collapse that a short queue starts

## Problem

With gateways limited to 1.25 times their steady CPU time, full-size `nat_reboot` had [803 to 51,746 stalls](work-of-a-late-worker.md).
At a fifth of the size, with one worker for each gateway and a quota of 1.1 times, release 0.5 had 43,985 and did not recover.

Temporary counters gave each packet's sender, cause and frames. A temporary model charged a simulated node 8 units for a datagram received, 9 for one sent,
5 for an update, 3 more for one of its paths, and 2 for a timer or a link's turn.

## What a rebinding cost

For each vehicle, with a primary and a standby, beyond the steady traffic; 1,188 simulated vehicles without a limit.

| | Release 0.5 | With the savings below | Least |
| --- | --- | --- | --- |
| Responses received | 4.2 | 2.2 | 2 |
| Probes received | 2.4 | 1.7 | 0 |
| Challenges to the new address | 2.3 | 2.3 | 2 |
| Padded challenges: the old address, and the MTU | 4.0 | 2.1 | 2 |
| Acknowledgments sent | 5.5 | 0.8 | 0 |
| All packets received; sent | 7.4; 13.3 | 5.0; 6.5 | 2; 4 |
| Units of work; one steady second has 167 in 0.5 and 150 now | 340 | 210 | About 100 |

That variant also left responses unacknowledged, which gained nothing under a limit and would deviate from RFC 9000 section 13.2.1, so it was dropped.

## The larger cause needs no rebinding

In the model, nodes that were 81% busy collapsed within two seconds **without any fault**. A queue of 7 to 15 ms raised the work from 150 units a second to over 180.

1. A probe timeout has a margin of 6 to 10 ms on a steady link, and the worker reports only queues over 15 ms. In between, every sample was overdue, and caused a probe, a copy and their acknowledgments.
2. A sample every 500 ms, an RTT and a busy worker's 71 ms of delay exceed the idle probe's 600 ms. Each sample therefore had a probe beside it: a ninth of all packets, even without a queue.
3. A queue raised the fastest link's RTT above the other's minimum, so that neither was secondary, and both were probed every 600 ms.
4. A report ended the moment that the queue drained. All vehicles then resumed their copies and dropped their allowance at once, and met the next queue unprepared.

## Each change's gain

Stalls in simulation, one figure for each seed. The system has two stable states, so the figures are either small or large.

| Variant | Set-up | Stalls |
| --- | --- | --- |
| Release 0.5 | Model, 1.25 times | 8,245, no recovery |
| The savings, and causes 2 and 3 | The same | 7,206, no recovery |
| And the last second's longest delay is reported | The same | 36 |
| All of that | 1,188 vehicles, packet limit of 1.19 times | 319, 450, 780, 583 |
| And the wait in the queue counts as acknowledgment delay | The same | 0, 70, 89, 0 |
| And a lone prompt packet has 15 ms more | The same | 0, 0, 0, 0 |
| A hold of the report, without the 20 ms that follow it | 594 vehicles, 92% busy, no fault | 0, 1,985, 1,609 |
| The 20 ms, without the hold | The same | 0, 32, 73 |
| **Both** | The same | 0, 0, 0 |
| An earlier variant with and without cause 3 | The same, one seed | 0; 147 |
| That with and without an idle probe that waits for the queue too | The same, one seed | 42; 0 |
| One challenge instead of two behind a queue | 594 vehicles, 1.19 times | 0, 0, 0, against 37, 32, 0 |

## At full size

32 otherwise idle vCPUs of an AMD EPYC; release 0.5 and this change alternately. `scripts/run_with_cpu_limit.py --pin 1.25` gives whole cores, so the factors vary.

| | Release 0.5 | With this change |
| --- | --- | --- |
| Limited: factor | 1.28, 1.25, 1.28 | 1.30, 1.30, 1.20 |
| Stalls; all runs valid | 1,845, 39,282, 10,958 | 0, 0, 11 |
| A sample's age at p99.9, ms | 1,004, 3,930, 2,101 | 191, 173, 343 |
| Goodput from 45 to 48 s | 61, 48, 53% | 92, 95, 89% |
| Unlimited, built without LTO: stalls | 4,725 and 576, both invalid; 0 | 0, 0, 0, all valid |
| p99.9 of the valid runs, ms: all feeds; those with two links | 81; 48 | 95 to 96; 43 |
| Packets received a second | 329,000 to 338,000 | 307,000 to 308,000 |

The two stalls that were printed at 1.20 times are commands to vehicles with one link. After its next probe, such a vehicle's validation passes the queue twice, so a queue of about 250 ms uses up the bound.
A quota of 1.1 times was tried only at a fifth of the size, on a busy host and with earlier variants: 0 to 1,297 stalls against 163 to 43,985, nearly all in invalid runs.

Through the programs, 80 vehicles on two gateways with a quota of 1.25 times had no stall at a rebinding, with or without the change. That size does not show the storm.

## Cost

- A lone packet's loss on a busy gateway is repaired 15 ms later, which is probably the rise from 81 to 95 ms above.
- While a delay is held, feeds have no copies, and timeouts are about 100 ms longer.
- After a rebinding, a sparse vehicle's idle standby learns the address within 4 s instead of 2.

## A held prediction delayed failovers

A simulation of crashes among nine busy gateways that pause for 50 to 200 ms, by a model that worked on failover, found it. The backlog of a pause predicts up to four times its delay, and that
prediction was held. Vehicles added it to their timeouts, and noticed a crash in the next second that much later. After a jump of the wait, and outside a storm, only the measured wait is now held, up to the backlog's duration.

| Variant | A feed's worst age on two seeds, ms |
| --- | --- |
| The prediction is held | 1,580, 1,362 |
| **The measured wait is held** | 838, 904 |
| At most 50 ms of it | 899, 941 |
| Nothing is held for a link with a dense feed | 742, 784; 904 against 858 on a third seed |
| Nothing is held | 867, 859 |

Never holding the prediction outside a storm gave the same ages, but let another seed of the 92% busy nodes collapse. The full-size runs precede this fix. `delay_that_is_held_after_a_pause_is_no_longer_than_the_backlog_has_lasted` tests it.

## Rejected

| Variant | Result |
| --- | --- |
| Report 50 ms as soon as a storm is seen, before any queue | A fifth less work. But without a limit, retransmissions came after the hedges: p99.9 167 ms instead of 75 |
| Hold every delay of the feed queue for 3 s | A descheduled worker would cost all its feeds their copies for that long. The hold is proportional instead, except in a storm |
| No probes after a rebinding while a report lasts | 37, 33 and 16 stalls against 37, 32 and 0 |
| Report at least 150 ms, or twice the delay; a larger allowance for growth; rarer probes of secondary links | Nothing above the noise |
| Any packet in flight postpones the idle probe | A link whose acknowledgments take another link was never measured. Only a lone packet to a busy gateway counts |
| Fewer probes during any report, not only one of the feed queue | Behind a queue of seconds in front of the host, up to 491 stalls after the first rebinding, against up to 46 |
| Never repeat a challenge's acknowledgment | A padded challenge is lost on an undersized link: 3.03 s against a bound of 2.95 |

## Wrong guesses

- **The storm's own work is the cause.** Removing two fifths of it left the collapse as it was.
- **A packet limit is enough to see it.** It charges nothing for what a node sends, which is two thirds of a rebinding's packets.
- **A longer hold is always safer.** With 3 s and no allowance after it, the fleet's simultaneous return to copies gave 1,579 stalls where 1 s gave none.

## Left

Nodes that feeds alone keep 92% busy still have two stable states: six seeds had 0, 0, 0, 39, 215 and 2,164 stalls. The first queue meets vehicles that have had no report, and each sends several packets.
`known_issue_feeds_shed_their_copies_in_time_on_a_rare_seed` shows it. The model's nodes, which pay for each packet sent too, still collapsed in a storm at 1.25 times with most variants; the final one was not run in it.
A distributed stream's standby node knows nothing of its worker's queue, and its requests were about a third of the extra packets there.

## Tests

`storm_of_rebindings_costs_few_packets`, `no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_0` to `_4`, `feeds_shed_their_copies_on_nodes_that_cannot_carry_them` and
`forged_copies_in_a_storm_of_rebindings_neither_move_nor_stall_a_connection` in `trenza-lab`; `sparse_feed_needs_no_idle_probe_while_its_acknowledgment_is_delayed` and
`mtu_of_a_rebound_link_is_validated_later_while_feeds_wait` in `trenza-proto`.
