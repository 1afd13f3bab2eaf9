# Handshakes on a slow link

## Problem

Handshake packets bypassed the congestion controller. With 75 dials on 256 kbit/s and 650 ms, a feed's worst age was 962 ms, and seed 390845
left 430 to 500 messages unread, the monitor's among them.

## Changes

| Change | Effect |
| --- | --- |
| A client's CRYPTO data waits in the link's queue, and every handshake datagram counts against the window | With the next rows: the feed's worst age is under 525 ms, and 390845 leaves 5 to 25 messages unread |
| A gateway repeats its first flight after 1.05 s, or when the client repeats its Initial | It had assumed 150 ms, and sent every flight twice at 650 ms |
| The least number of concurrent dials follows the smoothed RTT, not a minimum that is 20 s old | Seed 1016998: 8 of 8 runs failed, now none |
| `realtime` data is not repeated on a slow link while other connections wait | Seed 1020724: 6 of 8 runs fail without it, 2 with it |
| A failed link that drains its queue no longer restarts the failover with each packet | That had sent an Initial to another gateway every 50 ms |

390845 still fails in 2 of 12 runs, its own seed included. It has 21 s for 75 handshakes and half a minute's backlog.

## Why the gateway's first flight is paced by the client

A handshake runs on the worker that the client's random ID selects, and the link's state is on the worker of its certificate. Looking
the link up on the handshake's worker would work in a simulation, which has one worker, and rarely in production. It would also let a forged Initial
use up a vehicle's window. The flight is one datagram for each Initial, so the client's pacer and dial window bound it. Tickets and connection IDs,
two thirds of the downlink's bytes, pass the gateway's pacer.

## Wrong guesses

| Guess | What happened |
| --- | --- |
| Resumption saves many bytes | Both first flights are padded to 1,200 bytes anyway. It saves about 450 bytes, and 14 of the first 60 handshakes after a restart are full. Making dials wait for tickets would cost round trips, and was not built |
| More concurrent dials reconnect a fleet sooner | Handshakes now grew the window that limited them. Behind a packet limit, reconnecting took 6.6 s instead of 6.0, and 7.2 s with a window that grew while they were prompt. Six at a time stays |
| A probe timeout may double without other changes | 15 Initial packets in a stalled queue instead of 12, and 11 of 12 runs of `resets_after_outage` failed. Later gateways now get one each |

## Sixty vehicles in two slow cells

`crowded_cell.toml` without its faults, with 60 vehicles and cells of 15 and 18 Mbit/s, had 664 to 1,063 stalls while the vehicles connected. Commit 6558d14 had 2.
The pacer was the first guess, and wrong. One run each, on builds that differ in their stall probes:

| Variant | Stalls | The same build without it |
| --- | --- | --- |
| Handshakes bypass the link's queue | 713 | 715 |
| They wait in the `realtime` class | 641 | 715 |
| Dials spread over both cells | 496 | 1,063 |
| That, and four more dials at a time | 1,320 | 715 |
| The gateway never cuts its handshake rate | 0 | 263 with some of the cuts |

A packet trace showed an Initial packet that waited for 1.1 s in the gateway's queue, and was sent three times meanwhile. The cells delayed quiet links by 20 to 35 ms, which the
[overload controller](overload.md) took for the worker's own queue. It admitted as few as four handshakes a second. It now cuts that rate for a queue on all links
only if the worker is saturated, or the queue passes the 50 ms that a crowded cell explains. Five seeds then had 0 to 58 stalls. None of the client's variants was kept.
