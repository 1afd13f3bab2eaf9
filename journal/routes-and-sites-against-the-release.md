# The route table and sites against c840116

## Problem

The route table and the gateways' sites changed `trenza-proto`, and the checker became stricter at the same time. This entry compares fc03940, which has all three, with the release c840116.
Other changes lie between the two commits too, so no difference below is attributed to one change.

## Full-size `nat_reboot`

Release builds ran `trenza-lab run scenarios/nat_reboot.toml --tun` alternately, without warm-up, on 32 otherwise idle vCPUs of an AMD EPYC host. vCPU wait is the time for which they waited for the host's CPUs.

| Run | Build | vCPU wait, s | Valid | Stalls | Closes | p99.9 age on two links, ms | Packets a second received | Drops at the gateways' sockets | Cores: gateways; generator | CPU time, s | Gateways' memory, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | c840116 | 101 | No | 70,354 | 25 | 5,204 | 414,000 | 2,941,000 | 8.4; 15.0 | 2,092 | 2,397 |
| 2 | fc03940 | 1.5 | No | 9,734 | 0 | 2,456 | 346,000 | 385,000 | 7.6; 14.2 | 1,970 | 2,077 |
| 3 | c840116 | 1.8 | No | 0 | 0 | 49 | 354,000 | 816,000 | 6.9; 11.3 | 1,793 | 2,393 |
| 4 | fc03940 | 1.4 | Yes | 6,291 | 0 | 1,866 | 344,000 | 183,000 | 7.5; 14.2 | 1,899 | 2,016 |
| 5 | c840116 | 33 | No | 72,399 | 72 | 7,195 | 422,000 | 3,788,000 | 8.8; 15.6 | 2,196 | 2,625 |
| 6 | fc03940 | 1.5 | No | 31,388 | 3 | 4,802 | 367,000 | 1,132,000 | 8.2; 15.8 | 2,076 | 2,162 |

No run had an integrity error or an undelivered message.

The medians, 9,734 stalls against 70,354, are no gain: both bad runs of c840116 waited for the host, and no run of fc03940 did. Among the four runs with little wait, c840116 had no stall and fc03940 stalled in all three,
with 8% to 19% more cores in the gateways and 26% to 40% more in the generator. That is probably a regression, but it rests on one run of c840116, whose generator lagged by 66 ms at p99.9.
The builds in [idle-standby.md](idle-standby.md) stalled similarly before the route table existed. The cause was not profiled. Memory is lower in every run.

## Random schedules

Each build ran `trenza-lab explore --count 10000 --first-seed 947000000`, on seeds that were not used before.

The plain counts, 6 and 90 failures, use different checkers. Commit 4f7e8e7 holds flows through a connector to the bound at a node's fault, and every direct feed too while another node works.
Two temporary builds separate that from the transport: c840116 with that commit's `checker/exclusions.rs`, and fc03940 without its change. The second ran only the 90 failed seeds.

| Failed schedules | c840116 | fc03940 | On both |
| --- | --- | --- | --- |
| Earlier checker | 6 | 11 of those 90 | 6 |
| Stricter checker | 102 | 90 | 74 |

| The 90 failures of fc03940 | Count |
| --- | --- |
| Also fail on the unchanged c840116 | 6 |
| Fail only with the stricter checker, on both builds | 68 |
| Fail only with the stricter checker, and only on fc03940 | 11 |
| Fail with either checker, and only on fc03940 | 5 |

- With the stricter checker, 28 schedules fail only on c840116 and 16 only on fc03940. That difference is too small to exclude chance, and so is 6 against 11.
- The last five are 947000494, 947001183, 947001351 and 947008020, at up to 1.18 times the bound, and 947008100, at 2.59 times. All but 947001351 need no node fault. Of the 11, the worst is 947004403, at 2.5 times. None was traced.
- Every failure is reported as a stall. The median failure takes 1.39 times the bound on fc03940 and 1.44 times on c840116, and the worst 4.83 times on both.
- Each temporary build has the packet hash of its original on every seed but 947005047. On c840116, that seed gives another hash in each run, so its simulation is not fully reproducible.
- The later f974310 fails 91 of the same seeds, 90 of them in common with fc03940. Nothing else here was repeated on it.

| A schedule's p99.9 feed age above an ideal sender's, ms | c840116 | fc03940 |
| --- | --- | --- |
| Median; p90; p99 of all schedules with a feed | 314; 2,379; 7,925 | 311; 2,447; 7,884 |
| p90 after a node's crash | 3,080 | 2,635 |
| p90 after a node's pause | 2,282 | 3,238 |
| p90 after a partition | 3,835 | 4,721 |

Of 6,261 schedules with a feed, 95 became over a second worse and 63 over a second better. Bytes on the wire rose by 0.1%, and metered bytes fell by 3%.

## Simulated scenarios

Each ran once with `trenza-lab run --simulate` and its own seed. fc03940 misses no promise or goal that c840116 meets. `backend_cpu_cores` is not measured in virtual time.

| Scenario | Scale | p99.9 monitor age, ms: c840116 | fc03940 | Other differences |
| --- | --- | --- | --- | --- |
| `crowded_cell` | 1 | 105 | 98 | The maximum rises from 159 to 207 ms |
| `nat_reboot` | 0.02 | 99 | 100 | 6% fewer packets received |
| `nat_reboot_at_packet_limit` | 1 | 400 | 132 | The one stall of c840116 is gone |
| `node_faults` | 0.02 | 55 | 70 | p99.99 rises from 147 to 181 ms; the goals are 120 and 250 |
| `path_churn` | 1 | 56 | 56 | |
| `peak` | 0.02 | 37 | 37 | |
| `peak_uniform` | 0.02 | 37 | 37 | |
| `saturated_upgrade` | 1 | 698 | 480 | During the upgrades, 337 ms instead of 746, which meets the goal of 400 |
| `slow_satellite` | 1 | No feed | No feed | Equal goodput |
| `weak_links` | 1 | 20,854 | 20,898 | The throttled group rises from 576 to 607 ms |

## Reproductions on the real programs

Scripts that reproduce bugs of c840116 ran once each against a dev build of fc03940, on eight cores of a busy host. All 5 with a fleet pass, and 18 of the 20 with an unusual environment.
Four of the 20 were adapted earlier to the intended behaviour. The two that fail are documented limits:

- Behind a load balancer that hashes source addresses, an address change stalls the feed for 4.07 s.
- With `SO_BINDTODEVICE` refused as before Linux 5.7, the packaged agent has no link. Its log names the requirement.
