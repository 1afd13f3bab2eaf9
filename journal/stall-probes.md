# Which stall probe rules are needed

[The earlier entry](stall-rescue.md) records how stall recovery grew, one failing schedule at a time, to 1,311 lines and 48 constants inside
`Connection`. Most rules had been judged on a corpus of schedules that had failed before, where any change reshuffles half of the outcomes.

## The component

`stall/` now has a detector for each connection, a queue and a rate limiter for each link, and pure policy functions. `StallRecovery` borrows the streams, paths
and links for one operation, so nothing in it knows `Connection`. The move kept the packet hash of 599 of 600 schedules. It also put the search for a
peer's address after the scan instead of within it, which probably explains the other one.

## Each rule alone

A temporary environment variable disabled one rule at a time, on seeds 6,000,000 to 6,099,999, which had guided nothing. A quarter of the schedules have weak
links, and some have sequences of gateway faults. Failures are too rare to compare, so the table also counts near misses: schedules whose worst stall passed
0.8 of its bound. In brackets is the z score of the paired difference. Age is the geometric mean of the monitor's p99.9 age above the ideal sender, plus 20 ms.

| Without | Failed | Near misses | Age | Verdict |
| --- | --- | --- | --- | --- |
| Nothing | 106 | 323 | | |
| The restart rate limiter | 149 (4.4) | 434 (6.1) | -8.6% | kept |
| Stalled bytes replace a challenge's padding | 121 (3.6) | 369 (5.8) | 0.0% | kept |
| A probe rides on an acknowledgment | 121 (2.5) | 392 (5.4) | 0.0% | kept |
| A shorter timeout for a connection's first backlog | 113 (1.5) | 361 (3.8) | -0.1% | kept |
| A late probe takes a second link | 123 (3.1) | 368 (3.8) | -0.4% | kept |
| Acknowledgments are charged to the budget | 133 (3.3) | 333 (0.7) | 0.3% | kept |
| Doubtful progress is dated one RTT earlier | 107 (0.2) | 362 (2.9) | -0.2% | kept |
| The limiter starts before the initial window | 110 (1.4) | 336 (2.0) | -0.1% | kept |
| Acknowledgments wait behind probes | 113 (1.2) | 343 (1.7) | 0.0% | kept |
| Announcements are repeated | 113 (0.9) | 350 (1.7) | -0.1% | kept |
| Connection-level frames wait 2 s | 119 (1.7) | 349 (1.5) | 0.0% | kept |
| A repetition precedes new stalls | 103 (-0.6) | 343 (1.6) | 0.0% | kept |
| A lasting delay counts as a longer route | 106 (0.0) | 334 (1.5) | 0.1% | kept |
| No probe of bytes in a lossless queue | 105 (-0.4) | 331 (1.5) | 0.0% | kept, and [later deleted](probe-collapse.md) |
| A separate budget for long probes | 108 (1.4) | 330 (1.5) | 0.0% | kept |
| A stall triggers a liveness probe of a failed backup | 108 (1.4) | 325 (0.8) | 0.0% | deleted |
| Probes spread over links by their queues | 108 (1.0) | 319 (-1.0) | 0.0% | deleted |
| Twice the budget on a fast link | 109 (0.5) | 334 (0.9) | -0.1% | deleted |
| Earlier deadlines by class | 106 (0.0) | 333 (0.8) | 0.0% | deleted |
| Probes on a failed link that is heard again | 106 (0.0) | 330 (0.7) | -0.2% | deleted |
| An announcement carries an acknowledgment | 110 (0.6) | 327 (0.3) | 0.0% | deleted |
| Unanswered probes lengthen the repeat interval | 109 (0.5) | 320 (-0.3) | 0.1% | deleted |
| Old deadlines count as equal | 104 (-0.4) | 329 (0.5) | 0.0% | deleted |
| An earlier probe of bytes in flight on another link | 108 (0.4) | 326 (0.3) | -0.1% | deleted |
| Data pauses on a link with over 25% loss | 106 (0.0) | 318 (-1.5) | 0.0% | deleted |
| Acknowledgments that a failed link lost are repeated | 106 (0.0) | 319 (-1.0) | 0.0% | deleted |
| A probe that is not late costs double | 102 (-0.6) | 307 (-1.2) | 0.1% | deleted |

Only seven rules reach z = 2.5 alone. The first guess for deletion, the probe that rides on an acknowledgment, is among the most useful.

## Together

Small gains add up, so sets were tried on seeds 7,000,000 to 7,099,999. That build also hedged feeds through the standby gateway.

| Without | Failed | Near misses | Age |
| --- | --- | --- | --- |
| Nothing | 147 | 419 | |
| The twelve deleted rules | 157 (1.0) | 400 (-1.1) | 0.1% |
| Those, the longer route, the lossless queue, the long budget and the repetition's precedence | 157 (1.0) | 455 (1.9) | 0.2% |
| Those sixteen, waiting acknowledgments, the early limiter, repeated announcements and the 2 s wait | 160 (1.1) | 487 (3.2) | 0.2% |
| The twelve, and the limiter for any `realtime` data | 179 (2.8) | 452 (1.8) | -9.0% |
| **The twelve, and the limiter for `realtime` data on a link that was measured before** | 167 (1.9) | 423 (0.2) | **-5.9%** |

The eight doubtful rules stay, since together they are significant. The limiter was the surprise: it is the most useful rule for the bound, and the only one
that costs the feed. The last row is the default. It trades perhaps ten failures in 100,000 for a fresher feed.

The real UDP forwarding tests ran once for each variant, apart from the one that needs ffmpeg. One failed once, a drain without the first backlog's timeout, which stays.
They also pass without the two rules that the lab's workload cannot show: a stream's 128-byte header and a forwarded datagram are probed whole.
Those stay on the evidence of the earlier real runs, and have unit tests.

## What the deletion exposed

Two tests then failed, and both had a cause outside the deleted rules.

- `challenges_released_by_a_stall` failed on 8 of 60 seeds in the release, and on 16 of 100 now. Restoring the doubled budget made it worse (39 against 18 of 200). After two rebindings, the
  new link was a successor only of the address of the connection that validated it. The 60 connections at the other old address needed a challenge of their own, which waited 0.5 s for
  the client's limit on responses. The new link now follows the whole chain of rebindings: 1 of 100.
- A late probe's copy on a dead satellite link took bytes that were pending for the cellular link, which then never sent them. Video stood still for 450 ms
  in 3 of 200 handovers. Bytes that are probed on a much slower link now stay pending: none of 200.

## Scoring by age

The first ideal sender needed no acknowledgments and never lost a packet. Every black hole of the downlink, and every packet lost just before an outage, then counted
as the whole outage, and the 90th percentile of most kinds of fault was about 12 s. It now needs both directions, and time without any link does not count.

## A feed's backlog on a slow only link

Eight of seeds 8,000,000 to 8,099,999 left messages unread. In each, a feed and 74 other flows resume on an only link of 256 kbit/s. In a trace of 8021200, the link's
baseline RTT included the full queue (233 ms instead of 58), and the vehicle offered three times the link's rate for 10 s. The table has the monitor's median age over the run, in seconds, on six seeds of three reduced schedules.

| Variant | 8021200 | 8008816 | 8082004 |
| --- | --- | --- | --- |
| Commit 6558d14, on twelve seeds | 9.5 to 10.7 | 9.6 to 15.0 | |
| The default | 15.7 to 18.6 | 12.5 to 15.6 | 20.8 to 22.2 |
| The feed earns no credit from probes | 17.5 to 18.6 | 11.5 to 13.1 | 19.7 to 20.8 |
| The limiter covers the feed | 15.5 to 18.0 | 13.1 to 18.7 | 16.8 to 22.1 |
| Both | 15.3 to 17.3 | 11.4 to 12.8 | 9.8 to 11.5 |
| Both, but only above 25% loss | unchanged | unchanged | unchanged |

The two exemptions thus cost the feed on such a link, although each helps on average, and they do not explain the first schedule. [A later entry](probe-collapse.md) found the cause, and changed several of these rules.
