# Losing a node at the peak

## Problem

After the crash in the full `peak`, the survivors are 80 to 90% busy. They had 47 to 160 stalls past the bound, and needed 21 to 26 s for
all flows. `overload.md` had dealt with fleets that upload almost nothing.

A log of each worker's verdicts showed an inverted priority. Uploads that had reconnected sent their backlog at the rate of their
links, and kept the worker's queue full for 40 s. The only thing that a queue limited was handshakes, which fell to 3 a second. Withheld credit
started late, since each stream has 512 KiB, and then held every upload to 2 Mbit/s for a second. The vehicles' controllers did not help: each took
the queue that the others kept for its baseline. After 20 s the gateway's own minimum RTTs had expired, and it no longer saw the queue either.

## Options for limiting uploads

| Option | Judgement |
| --- | --- |
| Withheld credit, on or off | The earlier design. Kept where the frame cannot work: other clients, and fewer than 12 vehicles |
| A receive window that follows the queue | Not built. Granted credit lasts 2.5 s at 1.6 Mbit/s, which is too slow for a control loop |
| A rate for each vehicle | Not built. Its links would race for the tokens, and a slow one could starve the one that carries the stream's next bytes |
| A rate for `video` and `bulk` together | Not built. It would cut one vehicle's video before another's upload |
| **A `bulk` rate for each link, in the OVERLOAD frame** | Takes effect in half a round trip |

The peak shortened to 72 s, with the crash at 24 s. The simulation has 80 vehicles and a `node_limit` of 28,000 packets a second, which the fuller
survivor needs almost entirely. The real runs have one worker for each node, on two 8-vCPU virtual machines that also ran the generator, in builds
without link-time optimization. The slower machine's worker carried between 65,000 and 120,000 packets a second at different times, and needed about 100,000. Most
runs were invalid through generator lag.

| | Stalls | Monitors back, s | All flows, s | Monitor age p99.9 afterwards, ms | Goodput, % |
| --- | --- | --- | --- | --- | --- |
| Simulation, before | 0, 0 | 2.5, 2.5 | 6.5, 7.5 | 89, 127 | 100, 99.8 |
| With the limit | 0, 0 | 2.5, 2.5 | 5.0, 5.2 | 61, 59 | 99.5, 99.5 |
| 384 vehicles, before | 6, 0 | 2.9, 2.6 | 10.9, 9.7 | 143, 71 | 99.4, 100 |
| With the limit, the reported delay and the reused witness | 0, 0 | 2.5, 2.5 | 9.8, 10.5 | 51, 73 | 100, 100 |
| 301 vehicles on the slower machine, before | 2, 34, 12, 30 | 2.8 to 3.1 | 19 to 22 | 133 to 214 | 79 to 96 |
| With the limit alone | 0 | 3.0 | 12.6 | 80 | 96 |
| With all three | 0, 0 | 2.5, 2.8 | 12.0, 15.8 | 67, 90 | 96, 83 |

What remains of the reconnect time is CPU: about 450 µs for each resumed connection with its paths. Its profile is flat.

## A descheduled worker is not overloaded

On a machine without a free core, goodput stayed at half although the workers had time. Each short stop made a queue, which cut the limit and restarted its growth.
A queue now counts only in its second round, and only if it is not shrinking. With a worker stopped for 40 ms of every 300, goodput rose from 55% to 100%.

## What the limit saves

Uploads are the cheapest packets, so the lowest limit removes a third of the input but much less of the work. One worker with 84 vehicles, at a fixed limit, beside an unlimited one:

| Variant | Packets that the gateway sends | Its CPU time | Goodput in `uploads_catch_up_behind_a_packet_limit`, six seeds |
| --- | --- | --- | --- |
| A limited link counts as saturated | +14% | -9% | 100% |
| That, with turns of 80 ms instead of 10 | +14% | -9% | |
| It counts as having spare capacity, so uploads stay on one link | -7% | -19% | 80 to 100% |
| That, in bursts with pauses of 60 ms | -15% | -20% | 78 to 99% |
| **Saturated, but it asks for no prompt acknowledgments** | +13% | -11% | 100% |

With uploads on one link, a second one joins abruptly once the limit passes the first one's rate, and the control loop swings further. The limit is for each uploading connection, up to
four, because a vehicle with two uploads was the last to get past its unsaved bytes. That was not timed alone.

## Reporting the queue's length

OVERLOAD had been a flag that stopped all rescues, so a lost packet could stall its flow. Counting the node's input by frame type showed what keeps a
queue full. Links with a stale RTT turn suspect, and then both ends probe every 25 ms. After a pause they turn failed, which discards their RTT samples, so the
gateway did not see a 1 s queue for 3 s.

Failing seeds of the three `node_limit` scenarios:

| Change, added to those above it | `node_added` | `pause` | `storm` |
| --- | --- | --- | --- |
| None | 2 of 24 | 3 of 24 | 0 of 24 |
| The `bulk` limit, and the flag only above 60 ms | 5 of 24 | 5 of 24 | 1 of 24 |
| The frame carries the delay, which is presumed after a pause; rescues are limited and not stopped | 11 of 100 | 0 of 100 | 0 of 100 |
| Probes allow for it too, and a growing queue is extrapolated | 2 of 100 | | |
| Not kept: full means the lowest `bulk` rate, with or without a queue | 8 of 300 | 0 of 200 | |
| Not kept: a full gateway is dialled after one that did not answer | at least 5 of 200 | | |
| **Five delayed quiet links in a row are reported at once** | 1 of 400 | 0 of 100 | 0 of 100 |
| Rescues redesigned to start sooner, each followed by frequent probes | 4 of 100 | 0 of 100 | 0 of 100 |
| **A rescue needs a stall of 250 ms beyond twice the queue, and healthy links' probes are spaced** | 0 of 100 | 0 of 100 | 0 of 100 |

The build with the early report also had changes to address validation. My guess for `node_added` was that the node admits too many connections, and both attempts to
send vehicles away sooner gained nothing. The failures were NAT rebindings: one vehicle's 150 announcements make a 150 ms queue in a node of 1,000 packets a second,
and the others' probes made it 500 ms before the round ended.

The first version of the early report fired all the time with 768 vehicles on recorded cellular traces, where delays are common, and reported up to 11 s. It now needs a run
that is improbable at the usual share of delayed links, and reports at most 200 ms. With 24 vehicles on those traces, 1 to 2% of the rounds
still report a queue by chance, and up to 6% limit `bulk`.

## Failover

- The slowest monitor needed 0.5 s after the verdict, for a handshake that lost a packet. The witness is already a connection to the right gateway, so it
  now becomes the first `realtime` one.
- With 8 of 24 gateways lost, a vehicle tried one every 800 ms and paused after four. If the first is silent, it now dials six more at once, on one fast link.
- The timeout now ends on time instead of at a poll. Starting it one minimum RTT before the witness's confirmation gained up to 40 ms more, and was wrong: after a stall
  that RTT was 1.4 s, and a paused node was given up (1 of 100,000 schedules). The published reconnect times include that gain.

## On separate machines

A trial before the last changes, on nodes with 6 vCPUs whose hypervisors took up to a quarter of their time. The manual has the later runs. Validity now takes the lag over all
packets; earlier runs took the worst share's, which is stricter.

| Scenario | Workers of each node | Valid | Violations | Monitors, all flows back | Remark |
| --- | --- | --- | --- | --- | --- |
| `faults_3` | 3 | Yes | 0 | 3.1 s, 22 s | One node took 60,000 connections at 1,100 a second for each worker |
| `faults_12` | 3 | No | 0 | 2.95 s, 5.8 s | Returning vehicles kept every node below 1.5 times the mean, against 2.4 |
| `peak` on 24 | 1 | Yes | 0 | 3.4 s, 20 s | Most surviving workers were saturated, and delivered 86% |

The 4.9 s downlink stall of an earlier `faults_3` did not recur in two runs, and its cause stays unknown.

The last build and the first, alternately, with 336 vehicles on one machine: all flows were back after 6.4, 6.1 and 5.0 s against 11.4, 13.5 and 9.2 s, and monitors after 2.5 s
against 2.6 to 2.8 s. Neither had a stall. With 384 vehicles while that machine was slower, an almost final build had no stall against 10 and 3, but the same goodput of 80 to 87%.

## Left

- A queue too short to raise the RTT, such as a policer's, is not detected.
- `video` is not limited. Beyond a worker's capacity only its deadlines shed it.
- If the RTT of most vehicles rises at once, uploads lose up to two thirds of their rate for 10 to 20 s. The limit falls no further once the input is a quarter below its average,
  since a bottleneck with a queue would deliver its capacity.
