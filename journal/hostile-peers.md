# What hostile peers and observers found

Two tools test the protocol core in virtual time: a scripted peer with keys, and an observer without keys who copies a
real client's packets. The first four faults below were predicted by reading the code and then reproduced; the others
were surprises.

| Fault | Evidence | Fix |
| --- | --- | --- |
| A forged Initial that fails at once left the handshake table, but kept its connection for the closing period | 2,001 connections with `retry_threshold` = 20 | It stays in the table until it is dropped: 21 |
| Retiring connection IDs before they were sent left their frames in the control queue | 240 KiB for 9,000 retirements, with a linear search for each | A retirement removes the frame |
| An ACK for a path that never sent a packet was ignored | No error | `PROTOCOL_VIOLATION` |
| An observer that forwards one challenge keeps the path | The downlink stalled for the whole 30 s test | See below |
| 10% of packets overtake the rest by 300 ms on a 650 ms link | Worst feed age 8.0 s | See below |
| Acknowledgments on a faster link were RTT samples after 3 s without others | A 650 ms link had a minimum RTT of about 350 ms | Only for peers of other implementations, which may never answer on the link |
| Losses in an MTU black hole were congestion | The rate estimate fell from 10 to 5.5 Mbit/s and took 4 s to return | A loss that its size may explain is no signal |

## Copies that overtake

The receiver forgot a gap after reporting it four times, and dropped the packets that then arrived in it as duplicates.
Accepting them for one second lowered the worst age from 8.0 to 5.6 s. The sender still declared 60% of its packets lost
by the packet threshold. It now remembers one lost packet for each path; if that is acknowledged after all, the link's
loss threshold rises to that delay for 10 s. Measured loss fell to 4% (3% is real) and the worst age to 1.1 s.

## The observer that forwards

It wins every race, so the vehicle's own packets are all duplicates. Once it has forwarded a challenge it is validated,
and can drop the downlink. RFC 9000 section 9.3.3 leaves this to heuristics.

Never moving while duplicates come from the old address was rejected on paper: after a real rebinding, an attacker who
forges the old address looks the same. The difference is that only a live address answers. So a path stays while its own
address is healthy and answers its challenge, and duplicates become candidates when the own address stops answering.

| RTT | Moves to the observer in 30 s of forwarding | Worst age once it stops forwarding data |
| --- | --- | --- |
| 60 ms, no loss | 0 | 35 ms |
| 60 ms, 1 to 5% loss | 0 to 5 moves, counting those back | 185 to 519 ms |
| 650 ms, 0 to 5% loss | 0 | 0.3 to 2.4 s |

The second rule had a cost: a flood of replays from 60,000 addresses displaced the real candidate of a rebinding (worst
age 324 ms, from 94). Replays now displace one another first (110 ms).

## Memory for each identity

Flow control cannot enforce a shared limit, because credit cannot be withdrawn. Closing the largest connection would fail
honest uploads behind a slow service. Leaving packets unacknowledged loses nothing, but the sender saw 87% loss on the
shared link. Beside eight throttled uploads at 30 ms RTT, a feed's worst age was 550 ms, and over 1,090 ms after changes
to the congestion controller and to loss recovery. Two changes on the sender followed:

| Change | Worst age |
| --- | --- |
| An acknowledged probe does not end a path's backoff while its data stays unacknowledged | 840 ms |
| Packets of a path in backoff do not occupy the link's window | About 500 ms, only as throttling starts |

That is within the promise on this link, and the default limits are far above normal use.

## Random schedules

Of 200 random schedules with five rebindings each, one (seed 194 of `copies_from_the_vehicles_other_addresses_cause_no_stall`)
had a gap of 3.26 s against a bound of 2.95 s. One 650 ms link failed at the moment the other was
rebound, while half of its packets were raced by 300 ms. The survivor had been idle, and sent one connection only a
packet every 700 ms. The same schedules without copies had no violation. After later changes to the congestion
controller, 400 schedules had none; the cause was not isolated, so that seed stays in the test.

## Not tested

Tables with keys that a peer chooses are B-trees or use the standard library's randomly keyed hash. No test measures their
lookup time.
