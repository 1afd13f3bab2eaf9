# Moving load between gateways

## Problem

After a third of 24 gateways had crashed and restarted, goodput stayed at 83 to 91% for minutes, beside restarted gateways that were 15% busy.
Two things were missing. Nothing moved a vehicle off a gateway that was merely slow: a full gateway turns away only new connections, and an agent
has two, which it keeps. And direct video never returned to a restarted gateway.

## Design

The vehicle decides, from the OVERLOAD frames that gateways already send, so the gateways need no coordinator and may be of release 0.5.
The rules are in `endpoint/rebalance/shedding.rs`, `agent/upload/moves.rs` and `agent/forward/udp_flow/moves.rs`.

| Question | Choice | Other options |
| --- | --- | --- |
| What is overload? | The share of a link that the report withholds from data that waits, or all of it while the gateway has a queue | Any report: one burst causes 3.5 s of them. The worker's busy share needs a new frame, and says little: a gateway still used 98% of its quota without any upload, since its batches shrink |
| Who moves? | Each throttled vehicle at a random time, if its gateway still throttles it then | The gateway could pick the heaviest, but knows nothing of the others' room |
| Where to? | The best-ranked gateway that reports under a fifth of that throttle in six answers | The standby alone is free to ask, but is in another site, and may be full too |
| When back? | The new gateway ranks just before the old for 5 to 15 minutes, doubling | A gateway that has shed enough reports nothing, so the usual return after 10 to 40 s would oscillate. Ranking the old one last would move the vehicle again to each gateway that it had passed |

## Results

96 vehicles of `programs/cost.toml` through release builds on one shared machine, with a cgroup quota of period 10 ms for each gateway. Several runs
were invalid by a generator lag of 10 to 15 ms. They precede the last three items under "What failed"; a development build with all of them had 99.9% from 10 s on in the first case.
Goodput is that of 10 s windows, and an upload counts only once its backlog is gone.

| Case | Release 0.5 | Before this change | With it |
| --- | --- | --- | --- |
| The busiest of four gateways gets half of its CPU time; one store | 67 to 70% to the end, in two runs | 67 to 68% | 99.3% or more from 10 s on, in three runs. 18 or 19 of its 28 vehicles moved, and none later than 20 s |
| The same with gateways of 0.5 | | | 100% from 20 s on |
| The same with separate stores, and files of 30 and 200 MB | | | 100% from 50 s on, and from 20 s on without the 200 MB files |
| One of three restarts after 20 s; each has 1.25 times its need | 79 to 94% for 59 s | 99% from 49 s and from 9 s on | 99.3% or more from the restart on, in three runs. 30 or 31 moves returned its 30 vehicles |
| The same with 1.12 times | 99% from 49 s on | 65% after 79 s | 83% after 79 s |
| All have 0.6 or 0.8 times their need | | | 0 moves (an earlier version) and 3 |
| All rebind and then lose coverage for 8 s, at 1.25 times | | | No trial |

With 1.12 times, all of the shortfall is the backlog of six vehicles that upload 28 Mbit/s each, while every gateway is at its quota. The machine's speed
varied by more than that margin between runs, so this row ranks nothing.

## What failed

- **Equal haste for all after a restart.** The survivors' own vehicles took the restarted gateway, and its own then pushed them out: 40 moves for a third of 96 simulated vehicles, until 70 s after the restart. Better-ranked gateways are now tried every few seconds, and the others with a backoff.
- **A minimum stay after every move.** Vehicles that had just returned could not leave a gateway that had got too many, and goodput stayed at 94%. Only a move to a worse rank has it now.
- **Never giving up saved parts.** With separate stores, 30 MB files stayed on the slow gateway, and goodput at 82%. A file now starts again, once, when the overload has cost as many bytes as it has saved.
- **Moving every one-way flow.** RFC 3550 section 8.2 lets an RTP receiver discard a known SSRC from a new address, and GStreamer's `rtpsession.c` does so by default. RTP and flows with replies stay.
- **Trusting a silent candidate.** A worker with under 12 vehicles reports nothing, and an independent check, by a model, saw 5 of 9 vehicles move onto such saturated gateways. With a limit on the candidate's delay, 2 did.
- **Counting a queue only while it is reported.** The same check gave three of four gateways 6% of a core in periods of 40 ms, and the moves nearly stopped with 33 to 53% of the video on time. A trace showed a queue in a third of the
  samples, and link estimates of 150 kB/s, so that the limit rarely bound and the mean throttle stayed at 0.3 to 0.5. Counting a limit near its minimum changed nothing. A queue of over 60 ms now counts for a second, and 98% was on time after 32 s, in one run.
- [Video was reordered at a move](video-reordered-at-a-move.md), and [a feed on its standby blocked the move](claimed-standby-blocked-a-move.md).

## Left

- A worker with under 12 vehicles reports nothing, and is not left. With the lab's own limit, which suspends a gateway in longer slices, `slow_gateway.toml` had 94.5% and 99.4% of its video on time; that was not repeated after the last fix.
- Vehicles of other gateways can still fill a restarted one first. In the lab's test, six did, and three of its own twelve then returned over 45 s later or not at all.
- Direct TCP connections stay, so the former gateway keeps their cost, and an idle vehicle probes two gateways: 1,770 MB a month instead of 920. Promise 3 covers an idle connection, and a NAT can rebind one mapping alone, so those probes stay.
- Status flows still stall in the first seconds of an overload.

**Tests.** `overloaded_gateway` in the protocol's tests, `balance` in the lab's, and the three `video_` tests of `gateway_choice::new_streams`.
