# How soon a feed is current after an outage

## Problem

At full size, half of the feeds were current 0.9 s after a 20 s outage of the whole fleet, and 90% after 1.6 s. The limit is 0.12 s: 160 kB on both modems, and a validation.
*Current* here is the time from the outage's end to the read of the last sample that is older than 250 ms. With a threshold of 1,100 ms, the figures are 2 to 15 ms lower.

All runs use that job's links (12 Mbit/s at 30 ms, 9 Mbit/s at 60 ms) and traffic, a silent outage of all links, and a rebinding at its end. Pairs are the median and the 90th percentile in ms.

| Before any change | Current after |
| --- | --- |
| Simulation, 48 vehicles | 311, 363 |
| With 24 gateways | 312, 385 |
| Behind a queue in front of the gateways, which passes 1.4 times the steady load | 442, 520 |
| The programs, 18 vehicles on 4 cores | 311, 373 |
| 78 vehicles on 4 cores | 426, 508 |
| 91 vehicles on 4 cores, three runs | 682 to 708, 896 to 1,014 |
| 120 vehicles on 4 cores, two runs | 775 to 885, 1,081 to 1,418 |

So the protocol took 0.31 s, and the rest appears only when the machines are saturated. Each vehicle then sends 1.75 MB in the first second, of which the feed is 0.16 MB, and each of the feed's six round trips takes over 100 ms.
That the full-size run had the same cause is inferred. In both, the vehicles share their processors with each other, which real ones do not.

## Stages and changes

| Stage | Time | Change | Its own gain in simulation |
| --- | --- | --- | --- |
| The wait for the next probe, one in 120 ms | 50 ms | One in 40 ms on the fastest of several links, while a feed has a backlog | 12 to 46, and 40 to 68 |
| The probe's round trip | 35 ms | None: the gateway's challenge already carries the acknowledgment | |
| Validation and the amplification limit | 0, beside the first flight | None | |
| Re-attachment, and a backlog through both gateways | Neither happens | None | |
| Slow start from four packets | 150 ms | The window jumps to 200 ms at the rate that the first flight has shown | 35, 21 |
| Copies of the backlog's first 16 kB on the second link | | Only its last 8 kB are copied | 9, 8. At 256 kbit/s the feed is current after 5.8 s instead of 9.3, with all changes |
| The resumable stream's credit of 64 KiB | | The receiver grants 256 KiB when a hedged stream resumes with a burst | 18, 37 once the window jumps; 136, 177 at an RTT of 100 ms |
| The restart rate limiter on a new link: at the gateway after a rebinding, and at the vehicle after its interface was down | 175 to 200 ms | The link inherits the knowledge that its predecessor was fast | Downlink 180, 150; interface down 200, 270 |
| Video and uploads of the vehicles that have caught up | | They wait for 400 ms behind a feed's backlog | None without a shared bottleneck; 15, 0 and 5, 26 behind a queue. A fifth fewer bytes reach the gateways in the first second |
| The lower classes' minimum share beside the feed's backlog | | None for those 400 ms | 9, 9; behind a queue 25, 51 |
| A delayed feed queue admitted a burst of 75 packets from each vehicle, and a backlog has over 115 | | A burst of 300 | 13 to 29 at the median on gateways with a packet limit. The last feed is current after 0.5 to 1.0 s instead of 1.6 to 3.3 |
| Stall probes of 73 status streams | | Postponed by up to 400 ms while the link is fast | None in simulation, which has no CPU time. See below |

A stall probe carries 16 bytes of each stream, and the gateway writes each part to its service. With 91 vehicles on 4 cores, the other changes gave medians of 488, 496 and 529 ms. With all probes postponed by 300 ms too,
they were 317, 323 and 531. The host's other load moved single runs by a factor of two, so this is the weakest evidence here.

## Options that failed or were left

| Option | Result |
| --- | --- |
| A restart window of 30 or 60 packets | 17 to 20 ms better than the jump. It queues 1.4 s or more on a link that returns at 256 kbit/s |
| The rate from the first packet's queueing delay | As fast. But a link that returns slower on a shorter route shows no queue, so only the spacing of two arrivals is safe |
| A standing credit of 256 KiB for every hedged stream | As fast as the grant on demand. It would quadruple what a connector buffers for a stopped service. 1 MiB gained 3 ms after an outage of 60 s |
| Probing the other links when one returns | 0 to 4 ms |
| The additional probes on every regular link | No better when both return. But a modem that stalls keeps them. After a stall of 10 s and a return at 256 kbit/s, 11 stalls of 12 vehicles passed the bound instead of none; with one link, 3 |
| A jump to 120 ms at the measured rate | The same at an RTT of 30 ms, and 28 ms worse at 100 ms |
| A probe every 60 ms | 15 ms worse than 40, for half of the additional bytes |
| Holding back `standard` data too | 0 to 15 ms for the feed; status messages are up to 230 ms later |

Wrong guesses: that validation, the amplification limit or a search among 24 gateways took the time, and that holding back video and uploads alone would help the saturated programs. It did not (medians of 463 to 539 ms without it).

## Costs

- The additional probes are 1.3 kB/s on one link, a sixth of what the feed sends there. They start after 2 s of silence, never use a backup or a vehicle's only link, and end after 60 s.
  A stalled modem keeps them, so they also end once they would take 100 ms at the link's former rate. An idle vehicle sends none.
- A link that returns slower can get a queue of 200 ms after the first flight's. `feed_does_not_flood_a_link_that_returns_slower` allows 500 ms in all, at 256 kbit/s.
- If both modems keep their packets through a stall of 6 to 10 s and then have 256 kbit/s, the longest stall was 0.8 to 1.2 times the bound before, and 1.0 to 1.2 times with the probes on one link.
  Stall probes are now not postponed behind such a queue, which in one run lowered 1.15 to 1.01.
- Video resumes up to 400 ms after a link's return, apart from its stall probes.

## Result

| Case | Before | After |
| --- | --- | --- |
| Simulation, 48 vehicles | 311, 363 | 231, 248 |
| Behind a queue in front of the gateways | 442, 520 | 321, 389 |
| The programs, 48 vehicles on 4 cores of a busy machine, three runs | 443 to 529, 656 to 856 | 247 to 275, 302 to 411 |
| 91 vehicles on 4 cores, three runs | 534, 714; 717, 814; 921, 1,092 | 326, 570; 455, 988; 761, 1,398 |
| The feed through the IP tunnel, 12 vehicles, one run | 390, 459 | 364, 409 |
| An outage of 5 minutes, simulated | 1,413, 1,753 | 1,454, 1,574 |

The last two rows have the probes on both links. The larger burst came after all rows.

## What remains

Of the simulated median, 20 ms are the wait for a probe, 35 its round trip, 40 the first flight's, and the rest is 150 kB on both modems, one way and the repair of a loss.
The limit of 0.12 s leaves out the first flight, which promise 3 needs in case the link has become slow. In the tunnel, the kernel's TCP has its own slow start.

**At full size the target is missed.** On hosts that withheld a fifth of the CPU time, the first changes gave 873 and 1,243 ms at the threshold of 1,100 ms, against 939 and 1,649 for release 0.5. Commands resumed after 160 ms, so the links were back.
The workers were 65 to 90% busy before the outage, and that run still had the burst of 75 packets. In the 5 s after the return, the gateways' runtime threads, which do not include the workers, also used 46 core-seconds instead of about 10.
The replication of the outage's events to 24 gateways is the likely cause of that, and was not traced.
