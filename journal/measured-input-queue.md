# Measuring a worker's queue, a queue for feeds, and one probe budget

## Problem

A worker inferred its queue from its links' RTTs. The estimate was one queue late, needed rules for baselines, losses and
rebindings, and blamed all clients for one carrier's delay. Feeds waited behind uploads, and each kind of probe had its own
spacing rule. A gateway that was 72% busy did not recover from a 20 s outage of its vehicles.

## Each part's gain

Simulated. *NAT* is `nat_reboot_at_packet_limit`, on seeds 101 to 106 or 109. *Deep* is the same with 1,700 packets a second and a
queue of 5 s. *Pause* is `pause_behind_a_packet_limit`. Each row adds to the one above. Two seeds are noisy by a factor of three.

| Change | NAT: stalls; feed p99, ms | Deep: stalls | Pause: stalls |
| --- | --- | --- | --- |
| c840116 | 1–5; 318–322 | 550, 343 | 34, 29 |
| Arrival timestamps and the feed queue | 0; 148–311 | 33, 5 | 499, 492 |
| A queue is presumed for 100 ms after a pause | The same on two seeds | 33, 8 | 3, 0 |
| The delay is multiplied by the arrival rate over the service rate | 0; 150–293 | 25, 25 | 3, 0 |
| One budget | 0; 103–185 | 9, 9 | 1 |

In `node_added_beside_a_full_one`, the second row took the feed's p99 from 661–815 ms to 23. An earlier experiment with an exact
queue length had separated its parts: 110–149 ms with the measurement alone, and 329–354 ms and twice the stalls with priority alone.

`node_limit` used to stand for either a socket or a switch, and now stands for sockets. `upstream = true` keeps the other reading.
There the small RTT estimate is worse than the old one: NAT has 7 and 12 stalls against 1 and 5, and Pause 39 against 34.
With sockets, NAT has no stall on the unused seeds 5001 to 5020.

## On real sockets

One gateway worker shared a core with busy loops, on a loaded host. The new build is a `dev` build, and each figure is one run.

| 48 vehicles, half video and half uploads | Build | Feed p99.9, ms | Goodput of a vehicle, kbit/s | Stalls |
| --- | --- | --- | --- | --- |
| 6,000 kbit/s each, about the capacity | c840116 | 46 | 6,069 | 0 |
| | New | 45 | 6,058 | 0 |
| 13,000 kbit/s each | c840116 | 336 | 5,396 | 11 |
| | New | 59 | 4,724 | 0 |
| | New, with a limit on video | 65 | 2,524 | 0 |
| 9,000 kbit/s each | c840116 | 265 | 5,446 | 0 |
| | New, two runs after later changes to streams and relays | 59, 95 | 2,606, 1,689 | 0, 132 |
| 18,000 kbit/s each | New | 69 | 3,424 | 22 |

After a 20 s outage of 24 vehicles with 72 streams each, on a worker that was about 80% busy, feeds were current in 3.5 s. That build had only the second row.
With all rows and 28 vehicles, at 56 to 80% busy, they took 5.2 s.

## Wrong guesses

- **A measurement needs no presumption after a pause.** All clients answer the first acknowledgments with their backlogs, before any queue exists to be measured.
- **One packet for each queue delay is budget enough.** Healthy links then probed more often than under the old rules, and NAT had a stall on one of two seeds.
  Their probes now take at most half of the budget. With the factor of four for short queues, Pause behind a switch had 21 stalls instead of 207.
- **With a budget, every stalled stream may be probed.** NAT had 4 stalls on one of two seeds. A stall that the queue explains still gets no probe.
- **A rate limit on video keeps the goodput flat.** It halved it, although the host was busier in that run. Probably paced video arrives in smaller batches.
  The commit "Limit video once uploads are at their minimum" has it.

## Choices

- The steering byte selects the queue, so connection IDs keep their format. Only IDs that are issued after authentication select the feed queue.
  The handshake's ID is retired, as it is after a move between workers.
- A vehicle's excess is dropped. Moving it to the general queue would need new IDs on every path.

## Left

- The loss of goodput past the capacity is traced in [flight-limit-behind-a-feed.md](flight-limit-behind-a-feed.md).
- The byte limits of stall probes and challenges, and the restart limiter, protect slow links and not gateways. They remain separate. Acknowledgments draw on no packet budget.
- With 75 connections for each vehicle, status flows still stall 10 to 20 s after an outage of 10 s on a node that is 72% busy.
