# What `nat_reboot` spent its CPU time on

## Problem

Full-size `nat_reboot --tun` had 6,291 to 31,388 stalls on hosts where release 0.2 passed. It sent only 14% more packets, but its load generator took 70% more CPU time, and its gateways 50% more.

## Counting

The profile is flat, and mostly cache misses: with 40,000 vehicles, any event finds its state outside the cache. Temporary counters therefore counted events, for each vehicle and second.

| Event | Steady, simulated | Rebinding, mean of 4 s | Collapsed, on two real cores |
| --- | --- | --- | --- |
| Packets to the gateways | 7.4 | 9.8 | about 11 |
| A vehicle's wake-ups | 16.6 | 21 | 62 |
| Those for a feed's timer alone | 7.5, of which 1.7 write a message | 7.5 | 9.5 |
| Scans for stalled streams: vehicle; gateway | 0.1; 0.4 | 0.1; 0.5 | 40; 14 |

The last column already has the first three changes below. A collapse was made by starving two cores for 4 s at scale 0.06, which also keeps release 0.2 down for good at scale 0.12.

## Changes

| Change | Its own gain |
| --- | --- |
| The lab's feeds arm no timer that would only find a write acknowledged, and read only pipes with an event. The traffic meter has no timer | 16.6 wake-ups become 10.3; 0.5 of that is the meter's. This saves the load generator's time, and little in an agent |
| One challenge, and no verification probes, beside a spare route | A rebinding costs the gateways 6.9 packets instead of 9.5 |
| A link spaces copies by half of the delay that it measures | With an RTT of 1.5 s that no gateway reports, 4.8 times the usual packets instead of 12 (with the next change) |
| Scans are as far apart as the link's probes | In the collapse, 4.4 and 3.2 scans instead of 40 and 14 |
| A server skips a repeated ACK frame | 0.8 fewer updates of a connection in a second. Not timed by itself |

Three alternating pairs at full size, on 32 vCPUs of an AMD EPYC, with release builds. The new build also has the single route comparison.

| Build | Stalls | Packets a second received | Gateways' cores | Generator's cores | CPU time, s | Gateways' memory, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.2 | 0, 0, 0 | 301,000 | 4.9, 4.6, 4.7 | 8.1, 7.6, 7.7 | 1,363, 1,259, 1,257 | 827 |
| New | 0, 0, 0 | 334,000 | 7.0, 6.6, 6.4 | 11.5, 10.8, 10.4 | 1,782, 1,699, 1,661 | 1,925 |

Every check passed in all six runs. With only the first three changes, two runs on another host collapsed while the vehicles connected, with 771,821 and 172,059 stalls.
Its vCPUs waited 802 and 91 s for the host; 0.2 had 5,547 stalls there with 310 s. The final build did not run on such a host.

## Wrong guesses

- **The rebinding's packets cause the collapse.** It begins as readily during the handshakes, which take the machine to 27 to 29 cores, against 22 to 24 in a rebinding. Timers sustain it.
- **Route probes and hedges need the link's budget.** In the collapse, all stream frames to the standby were about 1.5 packets a second. They have limits of their own, and no change was built.
- **Holding the search during a reported queue is enough.** See below.

## The early search for further gateways

It began at a link's first overdue packet. With nodes that feeds keep 80% busy, 600 vehicles then made 634 sweeps and 169 dials in one rebinding, mostly before any report. Stalls on three seeds:

| Variant | Stalls |
| --- | --- |
| Before this entry's changes | 64, 92, 135 |
| With them | 81, 49, 58 |
| With the early search | 346, 304, 228 |
| That, without the deferred timers; without comparisons beside an overloaded standby | 355, 228, 304; 282, 254, 171 |
| No early search while a queue is reported | 262, 338, 232 |
| No search at all while a queue is reported | 212, 264, 163 |
| Below 4 kB/s, it waits for one; two; three more probe timeouts | 235, 247, 218; 178, 115, 21; 65, 146, 148 |
| The same, and none while a queue is reported (chosen, with three) | 216, 199, 164; 106, 54, 31; 56, 26, 65 |

A sparse flow now asks further gateways up to three probe timeouts later. Of 3,000 random schedules with faults of nodes, 36 fail instead of 33. The full-size runs above had the early search without this change.

## Left

- With the gateways on 8 vCPUs, 1.25 times their steady need, one full-size run never recovered from the first rebinding: 300,404 stalls. In a simulation behind a queue of 1.5 s, a gateway's timers still fire 10 times a second for each vehicle, 4 of them to poll a pending validation.
- After a 20 s outage of 36 vehicles on the programs, feeds were current in 3.3 s on a gateway that was about 64% busy, and in 30 s on one at about 88%. Each is one run of a `dev` build.
- In the first round trip of a sudden delay, nothing tells it from an outage. A vehicle then sends seven times its usual packets, half of them to the standby.
- A vehicle's live blocks at the gateways are 7.9 kB in links, 3.1 kB in two connections, 5 kB in resumable streams and 2 kB in connection IDs. The standby doubles each, and none dominates. Memory was not reduced.
