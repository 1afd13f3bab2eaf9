# The acknowledgment delay of a busy worker

## Problem

The fleet's peak took 7.0 cores with 12 workers and 8.2 with 15, against a target of 7. A call graph of one worker with 160 vehicles
and 95,000 packets/s gave:

| Cause | % |
| --- | --- |
| `recvmmsg` | 19 |
| `sendmmsg`: 21,900 packets/s in 13,600 messages | 18 |
| Building those packets, and connection updates | 12 |
| Decryption, a third of it key expansion | 14 |
| Frames and stream buffers; prefetching | 12; 4 |
| The application, with its copy and verification | 13 |
| Timers; sleeping and waking | 2; 2 |

Only the packets sent back are the transport's choice. An earlier attempt ([cache-misses.md](cache-misses.md)) lengthened the delay for all but
`realtime` connections and gained nothing: each link's feed still caused a message every 40 ms.

## Options

The server asks for 75 ms with ACK_FREQUENCY, and the client answers with the same request, so no new frame is needed. Variants ran at the same
time on one 8-vCPU virtual machine. Stalls are those past the bound in `regressions/cell_rate_fall.toml` with other seeds, against 25 ms in the same build.

| Variant | Packets/s sent | Messages/s | Node's CPU | Stalls |
| --- | --- | --- | --- | --- |
| 25 ms | 21,900 | 13,600 | | |
| 75 ms for all packets; a link's ACKs join any other packet after 25 ms | 14,100 | 7,700 | -8% | |
| The same after 45 to 50 ms (commit fce3b60) | 13,000 | 8,200 | 1.5% lower still | 444 against 196, 24 seeds |
| 100 ms, and reads 8 ms apart | 11,200 | 7,600 | 2.5% lower still; monitor age +3.5 ms | |
| **75 ms for packets under 1,000 bytes only** | 17,100 | 8,500 | -1 to -7% in three runs | 698 against 639, 96 seeds |

- The guess was that a sender could keep its feedback with IMMEDIATE_ACK whenever its link is saturated or its only one. That holds for F1 to F4, R1, T1 and T2: with
  every worker forced to count as busy, their medians over 16 to 100 simulated seeds did not get worse by more than 1 ms.
- It does not hold when the rate of a link with spare capacity falls. The sender learns of it 50 ms later, and has queued 25 kB more, which at 333 kbit/s takes
  0.6 s. So large packets keep 25 ms, which gives up about half of the gain.
- Packets to one link must be equally long to share a message. Padding to 97 bytes instead of 80 covers a receipt with its ACK frames.

## How early an acknowledgment may leave

With every worker forced to count as busy, that scenario had 1,635 stalls in 128 seeds, and 449 with none busy. The long delay was the suspect, but removing it left 1,438;
the usual threshold left 1,354, no padding 1,508, and prompt readers 1,559. Without grouping there were 424. Early acknowledgments were the cause: the second link then received 21 kB
instead of 12 before the sender stopped, presumably because the first link did not turn suspect. In a later build:

| Leaves with another packet; with another ACK | Stalls | Packets/s sent | Node's cores |
| --- | --- | --- | --- |
| No worker busy | 576 | | |
| 30 ms early; 30 ms | 1,349 | 17,300 | 0.536, 0.550 |
| 10 ms; 20 ms | 861 | 16,300 | 0.535, 0.548 |
| **12 ms; 12 ms** | 494 | 16,000 | 0.538, 0.563 |

The shorter period does cost messages: 10,900 a second instead of 8,500, or about 3% of a worker, which these two runs could not resolve.

## Result

Commits 77b334b and e0f8395 at the same time, one worker each, so with every other change between them:

| Load | Node's cores before | After | Packets/s sent |
| --- | --- | --- | --- |
| `peak`, 160 vehicles | 0.473, 0.496, 0.491 | 0.454, 0.476, 0.476 | 22,000 to 16,000 |
| `peak_uniform`, 120 vehicles | 0.531, 0.484, 0.339 | 0.548, 0.488, 0.367 | 69,400 to 65,000 |

`peak` gains 4%, of the 11% that the variant with more stalls had reached. `peak_uniform` loses 1 to 8% at the node, which sends 9% more messages, and its clients gain 6%.
The aim of 4 µs for each packet was missed: receiving and decrypting alone take a third of today's 5.

## Probes after each command

The full-size `nat_reboot` rose from 263,000 to 392,000 uplink packets a second. A busy worker asked for an immediate ACK of each message on an only link, and a client takes that
request for a rescue and probes for 1.2 s. Each rule had been measured without the other, and a small simulation has no busy worker. A server now makes no request for a message
that is alone in flight. For 600 vehicles that only receive commands, uplink packets fell from 4,500 to 1,340 a second. With 5% loss, rebindings and outages, their worst stall rose from 0.62 to 0.71 of the bound.
