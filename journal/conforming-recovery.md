# Recovery without breaking a MUST

[The review](conformance-review.md) left eight deviations from RFC 9000 sections 8 to 10. Switching four of them off broke
promise 3, which was taken to mean that the promise needs them. It needs only something that does their job.

Figures are from the simulator unless marked. "Schedules" are the failures of `explore --first-seed 1000000 --count 20000`,
before it had shared cells. Each row includes those above it.

| Step | Schedules |
| --- | --- |
| Start (77b334b) | 10 |
| Resets, responses, a new congestion model (e6785d5) | 10 |
| No reuse of connection IDs (b72a8ac) | 10 |
| The standard challenge timer (e832d4f) | 12 |
| A challenge of the previous address on each connection (df8a6ac) | 12 |
| A challenge in a client's response, a later resumption, eviction by age (6319376, before its rebase) | 10 |

On 100,000 seeds the first row fails 45 and the last 50. The 39 schedules that failed on only one were run on 64 further
seeds each: 587 failures against 596. The difference is in which marginal schedules fail.

## One response for each challenge (8.2.2)

Duplicates were answered, and queued responses were delayed or dropped. An endpoint may discard any *packet*, so one test
before the frames are read replaces all three: can this challenge be answered now? Under a copier, the copy is discarded and
the original becomes the new packet. A late copier makes the genuine address look like the copier, so each suspicion
discards one packet only.

The first challenge of a raced link is now answered to the copier, which delays the link's validation by 0.4 s at an RTT of 560 ms.

| Failures on 100 seeds | Before | Discarding | Also announcing paths as soon as the link answers |
| --- | --- | --- | --- |
| `announcement_seen_as_a_copy` | 3 | 12 | 4 |
| `challenges_released_by_a_stall` | 15 | | 8 |

## Connection IDs (9.5)

Every restart of an interface during an outage took an ID, so no pool is large enough. The client has to know that a link works before
it spends one. A handshake would show that, but needs TLS and state at the gateway. A datagram of a reserved version needs neither, and
any server should answer it. It adds a round trip to a migration, so a connection with many spares spends half of them unproven.

The server must not run out first. Four IDs for each of eight path IDs would take 0.9 KiB more for each connection. Instead, the client issues 16 for a
path once that migrates, and repeats them in each probe's padding. The server pairs one with each of the client's IDs, which 9.5 allows for any
number of source addresses, so rebindings and copies use none. S1 is 9.49 KiB, against 9.53 before on the same machine.

`any_one_link_resumes_delivery_after_random_faults` on 2,400 seeds had one late run: an answer just after a challenge caused no new one, and also stopped the probes.
An assertion in the test network found a reuse that no review had: a closing connection sent its CONNECTION_CLOSE from a restarted interface.

A link that answers a probe and restarts before its challenge is answered still takes an ID. No random schedule used up the pool that way, but a test
that restarts the only interface every one to two round trips did, and the connection failed. Keeping the last spare until the link is 3 s old saved
the connection, but took 3.2 s against a bound of 1.6. Waiting 800 ms from the first answer is within the bound. With 60 restarts at random intervals of
a few round trips, at 5% loss and RTTs of 30, 200 and 650 ms:

| Variant | Connections lost, of 600 | Others past the bound |
| --- | --- | --- |
| The last spare waits 800 ms | 89 | 67 |
| It waits 1.5 times the longest recent uptime | 113 | 77 |
| Also retirements in each probe, and new IDs in its answer. The server's pool then ran out | 107 | 33 |
| The last but one waits 800 ms, and the last 5 s | 1 | 199 |
| **Also 13 IDs instead of 8 without multipath** | 0 | 159 |

The wait also makes one of the 2,400 seeds of random faults late (2216), by 0.2 s. Reusing an ID would avoid those stalls. No finite pool can.

## The challenge timer (9.4)

Only the timer is limited. It now doubles from the standard PTO, and the end of an outage is found by PINGs or the probes above.
With the backoff no longer reset, the loss of the one challenge after an outage cost up to a second (seed 1010210). A client's
response now carries a pending challenge in its padding, which costs nothing.

## The previous address (9.3.3)

Challenging it at each apparent migration had doubled the traffic of `spoofed_copy`, from 44 to 90 MB for each vehicle. The requirement
has no deadline, so each path reserves a turn at the old pace: 44.1 MB instead of 43.8. Metered bytes rose from 6.3 to 9.4 kB.
The alternative, sharing the permit for new addresses, would wake each waiting connection five times a second.

## The reset after an IP change (9.4)

This is the one requirement with a lasting cost. The first attempt created a new model, but restored the old state at the challenge's RTT sample,
in the same call. The review rejected that, since no packet was sent with initial values. The jump now waits for an acknowledgment.

| Variant | Time to 90% of the rate at 30 and 60 ms RTT | R1 in real time, median |
| --- | --- | --- |
| Jump at the challenge's sample | within 3 RTT | 52 ms |
| Jump at the first acknowledgment | 164 ms | 84 ms |
| Also ignore samples of packets from before the jump, which halved the restored rate | 79 and 220 ms | |
| Also open the window to the old flight, which half the window is below, and pace the first flight | 79 and 155 ms | 75 to 77 ms |

Restoring only the rate, without the noise estimate and the baseline, gave 76% utilization under jitter where the test requires 80%.
Pacing does not bring the full rate earlier. It lowers R1 because that counts from a read, and the first flight's last read is now just before the jump.

An idle backup link has nothing to resume, and the wait cost it a round trip of measurement. A small window is therefore not saved: in 12 real-time runs of
handovers to a satellite link, downlink UDP gaps past the bound fell from 8 to 1.

## Stateless resets (10.3.1)

A table from remote address to worker would need a lock or messages for every link. Batches of up to 128 tokens to all workers need no
shared state, and a flood costs each worker one hash lookup for each datagram.

## A wrong guess

Packets to a forged address more than 10 s after its last copy appeared together with these changes, and the slower timers were
suspected. The reduced case failed on none of 100 seeds with them alone, and on 61 with a longer first handshake timeout: the limit on repeating a
handshake applied to the previous probe, not the next.
