# The collapse of `nat_reboot` on a saturated machine

**Found by** the lab's full-size `nat_reboot --tun`, which [collapsed at 13 s](overload-that-feeds-itself.md#left) and never recovered.

On 8 vCPUs with `--workers 2`, scale 0.33 collapses at the same time, while 6558d14 is valid at 0.38. All real-time figures here are single runs on those 8 vCPUs.
Builds ran on the machine's others, which changed the CPU time of one load by up to 30%.

## Cause

The packets were counted by frame, link role, health, report and RTT.

1. **Hedged feeds cost more.** At scale 0.2, vehicles send 70,000 packets a second against 56,000 on 6558d14, and the run takes 3.5 cores against 2.2. The profile is flat.
2. **The generator put its whole deficit on a few shards.** Each thread served its own shards first. Most vehicles had no lag, so the gateways rightly reported no queue and let uploads run.
   The others lagged by 10 to 17 s, and their retransmissions kept them there.
3. **A rebinding cost about 15 packets**, of which 9 were probes: each PATH_RESPONSE started 1.2 s of them. The standby validated at the same moment.
4. **Behind a reported queue of seconds, a vehicle still sent 22 packets a second instead of 9**, a third of them to the standby.

The earlier guess, that no report reaches the vehicles, holds only for the late shards.

## Fix

- A generator thread serves the latest shard first once that is 5 ms late. The limit on lag is unchanged.
- A link that has worked for 5 s is verified for 250 ms after a challenge. The standby's fastest link finds a rebinding with its next regular probe.
- While all links are healthy, a chunk of up to 16 bytes to the standby has no copy.
- Behind a severe queue, probes are at least that queue apart. The standby gets no stall probes, and its report counts for 2.5 s.

## Tried

| Variant | Scale | Lag p99.9 | Result |
| --- | --- | --- | --- |
| Before; 42 s with one rebinding | 0.33 | 17 s | Never recovers |
| Thirteen rules for severe queues, with the old generator | 0.37 | 15 s | Never recovers, which led to cause 2 |
| The generator alone | 0.35 | 331 ms | Recovers; 10,423 stalls |
| With the thirteen rules, and 400 ms of verification | 0.35 | 86 ms | No stall |
| The whole scenario, with 2.2 s between standby probes and without the fix's last item | 0.33 | 5 s, 426 ms | One run never recovers from the second rebinding; 2,302 stalls in the other |
| **The fix**, the whole scenario | 0.33 | 130 ms | Recovers; 1,774 stalls |

In simulation:

| Variant | Result | Decision |
| --- | --- | --- |
| **The fix**, `nat_reboot_at_packet_limit` | 1 to 6 stalls on 8 seeds, against 0 to 11 | |
| **The fix**, 1,700 packets a second behind a queue of 5 s | 0 to 47 stalls from 60 to 65 s on 4 seeds, against 24 to 209 | |
| No verification after a challenge | With the other rules, 0 to 2 stalls at the packet limit. On single links with 5% loss and frequent rebindings, 17 stalls against 4, and 2 with 250 ms | Rejected |
| 2.2 s between standby probes, so that reports replace them | 6% fewer packets, but only for a flow with a period of 2 s. One protocol test then ended in a false verdict, and one doubled its satellite bytes | Rejected |
| A link takes its own delay for the queue, where that exceeds a severe report | 0 to 17 stalls behind the long queue. Feeds stall in `node_added_beside_a_full_one` on 3 of 16 seeds, against none | Rejected |
| Standby dials and notifications wait during reports | No gain above the noise | Rejected |

Of 10,000 random schedules from seed 801000000, 6 fail, against 7 before and 12 on 6fe6360. All 6 failed before too.
On the programs, the packet rate still doubles during an overload, with or without the fix, and is back to normal within 10 s of its end.

## Cost

For up to 2 s after a rebinding, the standby gateway cannot reach the vehicle on its fastest link, unless the vehicle sends to it first. A request to the standby may need a retransmission where it had a copy.
Behind a severe queue, a returning link is noticed up to 2 s later, and a verdict that needs such a standby's answers takes longer.

## At full size

At commit 793ea53, three of three runs on an idle machine with 32 vCPUs were valid, without a stall or a close. They took 14.4 to 14.6 cores, and the generator's lag was at most 9.8 ms. No earlier build ran beside them.

## Left

A saturated generator makes a run invalid, and flows still stall while a rebinding saturates the machine. Behind a queue of seconds, stalls can continue for 15 s or more.

## Tests

`rebinding_costs_the_primary_few_probes` (328 datagrams without the fix, 182 with it), `standby_validates_a_rebinding_later_than_the_primary` (65, 12), `routine_report_to_the_standby_has_no_copy`,
`long_queue_holds_one_probe_and_a_standbys_report_lasts_until_the_next` and `longest_backlog_that_no_thread_serves_goes_first`. `known_issue_overload_ends_behind_a_queue_of_seconds` is expected to fail.
