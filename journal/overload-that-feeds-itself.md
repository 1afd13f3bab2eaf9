# An overload that outlasts its cause

## Who found it, and how it showed

The lab's `nat_reboot` behind a packet limit had 891 to 1,661 stalls on three seeds, against 2 or 3 on 6558d14. An independent stress check, by a model, then showed it on the programs:
25 s at 0.8 times the usual capacity left 54 vehicles sending four to five times their usual packets, long after the capacity had returned.

## Cause

A count of the vehicles' packets by frame, link health and report, for each half second, showed three causes.

1. **The worker stopped seeing its queue.** A link's minimum RTT absorbs a standing queue within 20 s. After a NAT's reboot it was blind at once: every link was new,
   its first sample included the queue, and its first jitter estimate was half of that sample. One run measured 0 ms behind a full 300 ms queue, with six times the usual input.
2. **Only healthy links spaced their probes.** The queue makes every link suspect, and a suspect link probed every 30 ms. A client at a new address got no report either, since validation packets carried none.
3. **Streams hedged to gateways that were as overloaded** as their primary, and asked for further standby connections.

## Fix

- While more than 12% of the links' samples follow a lost packet, and for 30 s afterwards, a link's baseline is its least RTT ever. A queue that lasts overflows, and a longer route does not.
- A rebound link inherits its baseline and jitter. A new link's first jitter excludes the worker's queue.
- Validation packets carry the report, and it spaces the probes of a link in any state.
- A standby that has reported over 60 ms in the last 5 s is asked only after 2 s, or once the primary's gateway is suspected.
- A link with an answer since the queue formed takes at most twice its own RTT for the queue. An independent check of the core, by a model, had found that one carrier's delay held up the failover of other carriers' vehicles.

## Tried

Stalls of `nat_reboot_at_packet_limit`, on seeds 7003, 1 and 2 where three figures are given. Runs that differ in one packet differ by a factor of two or three.

| Variant | Stalls | Decision |
| --- | --- | --- |
| 6fe6360 | 959, 1,661, 891 | |
| Baseline held during any queue, and no hedging | 374 | Not enough. The held baseline also takes a longer route for a queue, for minutes |
| With spaced probes and no copies, but new links blind | 20, 56, 756 | The third run never recovered, which led to cause 1 |
| The fix, and no `realtime` copies behind a queue | 73, 52, 76 | Rejected: where other classes cause the overload, feeds then stall (`node_added_beside_a_full_one`, 5 of 6 seeds against 2 of 6) |
| The fix, with 400 ms between a failed link's probes | 85, 52, 31 | Rejected: a feed whose links were both taken for failed has time for only two probes |
| **The fix** | 118, 85, 132 | All within 5 s of a rebinding's end |
| The fix, slower probes on a standby's links, and no verification probes on a healthy rebound link | 54, 31, 49 | [Continued](stalls-as-a-queue-forms.md) |
| An earlier variant with all of these, at least 100 ms between any probes, and one gateway's report applied to all | 0 to 10 | The same |

On the programs, the packet rate now stays at its usual level during the overload, and no sample is late once the capacity is back.

## Cost

While a standby reports a queue, a feed leaves a crashed gateway after about 0.6 s instead of 0.2 s, and one that has lost the connector up to 2 s later than otherwise. Each received packet costs one more comparison.

## Left

- A few [stalls during the first seconds](stalls-as-a-queue-forms.md).
- Full-size `nat_reboot --tun` on 32 vCPUs of an AMD EPYC still collapses in three of three runs at commit c4db6cf, with 461,000 to 482,000 stalls and 1 to 12 closes. 6558d14 had 0, 0 and 53 stalls there.
  The collapse begins at 13 s, while the vehicles connect. The generator saturates the machine and falls behind, so its vehicles see an outage, in which no report reaches them. [Continued](collapse-of-a-saturated-machine.md).
- A carrier's delay for most of a worker's vehicles still limits the others' uploads for up to 20 s.

## Tests

`overload_ends_with_its_cause` in `trenza-lab` (560 stalls in its windows on 6fe6360), `overflowing_queue_is_reported_for_as_long_as_it_lasts`, `links_that_a_nat_rebinds_show_the_queue_that_this_causes`,
`link_with_prompt_answers_does_not_wait_for_a_delay_of_other_clients` and `an_overloaded_standby_gets_a_hedge_only_for_a_failed_gateway`.
