# Resumable streams

## Problem

In `node_faults` the monitor's p99.9 age was 37 ms between faults and 2,043 ms over the run. The verdict on a gateway takes 2 s, because
it closes connections and must not be wrong. A decision that closes nothing can be quick, if the bytes can be merged afterwards.

## The merge

An attachment always starts at an offset that the receiver has reported, so the receiver needs no reassembly. Datagrams are records in
the same offset space, and an expiry is a jump. The same jump gives a server on several nodes its mode: each node is a receiver that accepts gaps.

Pipes only ever end by an abort. A clean end races with a relay's teardown of the other direction, so the side that acknowledges a reset or close waits for the other to abort.

## Hedged sends or a permanent copy

| | Plain streams | Delayed | Permanent |
| --- | --- | --- | --- |
| `node_faults` p99.9, simulated at scale 0.05 | 2,043 ms | 74 ms | 26 ms |
| Radio MB for each vehicle | 84.9 | 85.1 | 88.8 |
| Packets a second, received and sent | 72,470; 16,244 | 73,150; 17,162 | 85,014; 22,876 |
| Library cores at scale 0.6, quiet host | 6.02 | 6.33 | 7.40 |
| The same in two rounds on a contended host (* invalid) | 7.22, 7.13* | 7.25, 8.11* | 9.73*, 9.88* |
| Gateway cores for 960 vehicles' feeds | | 1.35, 1.63 | 2.75, 2.71 |
| Connector cores for them | | 1.07, 1.24 | 1.83, 2.09 |

Permanent has the better age, but through the programs it would cost the fleet about 5 more cores, and it doubles the feed on a weak link.
Delayed meets the goal, and is the default. Permanent here sends on both links to both gateways.

Commit ef61424 gives each gateway one link instead, on the uplink. It was measured later, beside a delayed hedge that [asks first](#asking-before-sending):

| | Delayed | One link each | Both links |
| --- | --- | --- | --- |
| Simulated at scale 0.05: p99, p99.9, p99.99 | 24, 62, 150 ms | 33, 40, 90 ms | 23, 26, 37 ms |
| Radio MB for each vehicle | 85.1 | 85.3 | 88.8 |
| Real sockets at scale 0.6, one run each | 45, 97, 156 ms | 50.2, 78, 113 ms | |
| Library cores in that run | 7.05 | 7.76 | |
| Programs, 960 vehicles' feeds without a fault: p99.9 | 42 ms | 60 ms | |
| Cores of the gateways and the connector | 1.33, 1.09 | 2.00, 2.02 | |

It saves the radio bytes as expected, and still costs the fleet 4 cores. The surprise was its age without a fault: each attachment is ordered, so two losses
within a round trip delay a sample, where one connection needs both copies of the same sample to be lost. It was reverted, and `Permanent` keeps both links for those who pay for the best age.

On real sockets, the samples above p99.9 are those of the first 150 ms of each fault. Those between p99 and p99.9 come from the 35 s after the crash, in which flows reconnect and uploads
catch up on two nodes: each second's p99 was 31 to 65 ms, against 28 before, in both designs. No hedge can avoid a queue that both nodes have.

## Detecting a dead gateway

Reports that are quick enough need one in each round trip, about 25 a second. The vehicle has QUIC's acknowledgments for nothing, so it
asks for only four, which bound the bytes that a hedge repeats. It also requires silence on every link to that gateway, so a lost
acknowledgment rarely matters: 73 vehicles had 13 false suspicions in 170 s. The connector has no such evidence and pays for the reports, but the downlink is light.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Wait for the standby's answer on a slow link, or after a needless hedge. At first every overdue primary was hedged, and a queue on a 256 kbit/s link became a lasting copy | `handshakes_beside_a_feed` failed 20 of 20 seeds | 5 of 150; plain streams 7 of 150 |
| A standby node dates its timeout from the write, not from the last report | Worst downlink age 217 ms | 165 ms |
| A slow distributed stream asks for reports by bytes | Median stalls in `pause_behind_a_packet_limit` 90 | 40; plain streams 17 |
| Move 300 ms after the new attachment answers. A new connection has one path at first | Worst age in an upgrade, with one lossless link, 106 ms | 52 ms |
| REPEAT_LENGTH | 3 bytes for each sample | 1 |

Two other ways to smooth a move were removed: a copy until the new primary's first answer (worst age 106 ms), and demoting the old node later (99 ms).

## Open

- Hedging prolongs an overload of all nodes. `nat_reboot` at scale 0.015 behind 2,300 packets a second has 40 stalls without hedging, 2,833 with the earlier speculation, 5,872 with unlimited requests,
  and 1,632 with their limit. Tried alone on two seeds, against 1,632 and 2,346: a delay of 4 s beyond the limit gave 631 and 1,000; never closing the primary 913 and 965; never replacing the standby 1,651 and 1,690.
  A delay of eight RTTs, with a gateway's queue not counting as a slow link, gave 948 to 1,122 on three seeds. None of these is in the code. Not hedging to a gateway that reports overload is untried.
- A fleet of nearly idle vehicles pays for a second connection each. In `nat_reboot` at scale 0.05, the nodes' simulated heap grew from 31 to 73 MiB,
  and their input from 14,100 to 17,900 packets a second. It was 20,500 before slow streams' requests waited for a write.

## Testing the merge

The random schedules found three faults. An END_ACK went on attachments whose peer had ended nothing. A node took the FIN's position for
a byte. And in 4 of 100,000, a node confirmed a FIN that its application had not read, and then crashed.

Of 18 planted faults, the short tests caught 17: overlap kept whole or by one byte, a gap accepted, a partial datagram kept, unread bytes confirmed
or kept at a jump, sent bytes forgotten, the window exceeded, OFFSET omitted, ATTACH's offset ignored, FIN or reset not repeated, a failure
read as a clean end, an ended number revived, the owner ignored, expired datagrams resent, and the budget ignored. The other removed a report
after the loss of an attachment, which was redundant and is gone. The fuzz target ran 5.2 million inputs without a failure.

## A crash with only the satellite link

The process test of that case passed the bound in 10 of 98 runs, with stalls of up to 3.9 s. A failover there needs a request to the standby and its answer, each alone in its packet, and the bound has
little room for repairing a loss. A report now follows each by 50 ms, so that the transport can repeat the previous chunk. That gave 3 of 120, with at most 3.3 s, on a quieter host.

A simulation of whole endpoints with one accepting end reproduced the rest within 40 seeds. The standby's timeouts still dated from the 30 ms link, so its first answers were "late" and did not count.

| Change, each on top of the last | Worst stall up, down | Seeds |
| --- | --- | --- |
| None | 3.45, 2.48 s | 40 |
| The standby inherits the primary's RTT, a late answer counts after a delay, and the replacement stays while it is overdue itself | 2.54, 3.78 s | 1,000 |
| The client closes the replaced primary. The acceptor's answer had waited behind the uplink's backlog, and the new role precedes that | 2.67, 2.91 s | 1,000 |
| The mirror repeats the first bytes of a backlog | 2.31, 2.26 s | 1,000 |

The median of 1.5 s is the floor of asking first: half an RTT until the silence shows, the request's round trip, and the data's way. In 10,000 seeds p99.9 is 2.35 s, and the worst is 3.12 s, which was not traced.
The process test's longest gap in 199 runs was 2.24 s.

## Asking before sending

On a fast link the bytes used to go with the request, at most once in 10 s. Six of the random schedules that failed behind a slow modem had bound ratios of 1.05 to 1.33, and 0.38 to 0.93 without that speculation.
A steep fall of the rate cannot be told from a crash in its first 100 ms, so no condition could have made it safe.

| Design | Uplink age at a crash: median, worst of 200 seeds |
| --- | --- |
| Send with the request after 100 ms of silence | 147, 192 ms |
| Ask first | 177, 207 ms |
| Ask first, after 60 ms | 137, 177 ms |

The last needs an acknowledgment every 40 ms from a busy worker. The client requests it only on a link without large packets, which added 0.3% to the nodes' packets in `node_faults`.
An acknowledgment at the first gap of a `realtime` path took the upgrade's worst age with busy workers from 114 to 89 ms in five seeds; one of ten seeds of an earlier build had 105.

- The guess that hedges caused `cell_rate_fall` to fail was mostly wrong: 6 of 60 seeds failed with speculation, 6 without any hedging, and 4 on 6558d14. After this change, and before later ones of the controller, it failed 53 of 500, and 35 without hedging.
- A client first withheld its answer while the primary delivered. The open request would then have made the answer at a real crash late, so the answer is marked instead.
- Any late answer first counted only after 300 ms, for the primary to recover from an outage. A busy standby often answers a little late, so the delay is now a quarter of the lateness.
- "A request is cheap" was wrong for 40,000 sparse feeds: in `nat_reboot` on busy workers, requests raised the packet rate from 17,000 to 23,300 a second, and an overloaded run did not recover. Hence the limit of one for ten writes.
- Through the programs, feeds were 400 to 500 ms old, but only at a run's second and later faults. A gateway that had been paused confirmed an idle standby connection at its first hedge. It now does so within a second, and the worst age in the same test fell to 238 ms.

## Several gateways, and other classes

A feed waited for the verdict when its standby was useless too, and every other stream always did. A third permanent connection would cost each vehicle for a rare case, so a stream asks the endpoint
to replace the standby. A stream without hedging moves, rather than copies, and only on the endpoint's evidence, since 75 streams that attach in every tunnel would delay the recovery.

| Median stall, 1,000 seeds | Before | After |
| --- | --- | --- |
| Video, one crash | 2.41 s | 0.59 s |
| Feed, both crash | 0.71 s | 0.71 s |
| Feed, one crashes and one is isolated | 2.44 s | 0.61 s |
| Feed, both isolated | Until a gateway gives up | 0.75 s |
| `standard`, both crash | 2.75 s | 0.97 s |

Resetting attachments as soon as a gateway's connection to the connector stalls would also free idle streams. It was not built, because a connector's own pause would then move the whole fleet.
