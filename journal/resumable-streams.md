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
Delayed meets the goal, and is the default. Permanent here sends on both links to both gateways. Giving each gateway one link was not built:
it would save the radio bytes, but not the doubled relay and merge, and a gateway's failure would leave the feed on one lossy link.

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

- A speculative hedge at the start of a cell's rate fall goes into the same full modems, and the standby's links retransmit it.
  `cell_rate_fall` failed 5 of 20 seeds against 3 of 20. Always waiting for the answer would add a round trip to a worst age of 183 ms.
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
little room for repairing a loss. A report now follows each by 50 ms, so that the transport can repeat the previous chunk. That gave 3 of 120, with at most 3.3 s, on a quieter host. The rest is not traced.
