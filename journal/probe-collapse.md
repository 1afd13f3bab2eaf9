# Stall probes that fill a slow link

## Problem

Of seeds 9,000,000 to 9,100,001, 143 failed. Reduced to the faults that they need, 82 had 75 flows, nearly all on 256 kbit/s: 37 around a weak period or a fall of the rate, 17 after a crash,
15 after an outage, and 13 with messages unread at the end. Of the others, 50 had few flows and a weak link.

Sorting each direction's bytes by purpose, and listing every copy of a violating stream's bytes with its fate, showed four causes:

1. **The probes sustained themselves.** A stream that gets 24 bytes is stalled again 250 ms later. Probes and their acknowledgments took 28 of 32 kB/s for the rest of the run, to deliver what 3 kB/s would.
2. **Their queue was always full.** The feed passed the restart limiter, and also earned a byte for each byte of a probe. A stream got two or three attempts within the bound, and the queue dropped many.
3. **A weak link collected duplicates.** At 25 kbit/s, probes were sent at 18 kB/s into a queue of 10 s. It drained for over a second after the link had recovered.
4. **A recovered link still counted as slow.** Probes then got 1,000 bytes a second beside the feed's backlog. The detector counted acknowledgments when they were sent, and took a full packet's transmission time for a queue.

## Method

A corpus had the schedules that failed or passed 0.72 of the bound, with other random seeds. Counts are failures among those with 75 flows, and are good to about 10.

## One change at a time does little

| Change alone | Failed of 777 | With unread messages |
| --- | --- | --- |
| None | 166 | 27 |
| A probe that is not late carries a short backlog whole | 209 | 4 |
| The limiter covers the feed | 163 | 24 |
| No credit for the feed | 142 | 21 |
| The feed is charged to the probes' budget | 215 | 7 |
| Repetitions wait for the whole queueing delay | 182 | 10 |
| No repetition of bytes that are still in the queue | 177 | 7 |
| No reservation for the feed | 146 | 29 |
| No hedging | 147 | 21 |

Everything that made probes rarer or longer cleared the backlog and broke the bound more often. The first version of the long probe looked only at its own deadline, and was sent while the head of the queue was 300 ms late.

## Together

| Design | Failed of 556 | With unread messages |
| --- | --- | --- |
| Before | 154 | 30 |
| All changes | 67 | 4 |
| Without the window | 83 | 3 |
| Without whole backlogs, now only while no request will be late | 71 | 13 |
| With the feed's credit | 74 | 6 |
| With the feed's exemption from the limiter | 76 | 6 |
| With the old detector of slow links, instead of none | 97 | 4 |
| With the corrected detector | 71 | 4 |
| Probes take their bytes from the pending set, as before | 68 | 3 |
| Without the rules for a lossless queue and for a backup that mirrors a feed | 69 | 4 |
| Repetitions wait for the whole queueing delay | 104 | 4 |

The last row was the wrong guess. Once a window bounds the copies in a queue, faster repetition helps. From 77 failures with the corrected detector and without the rules below, an interval of at most 130 ms instead of 200 gave 61,
ignoring the queueing delay 68, and probes of 10 bytes instead of 24 gave 68. The default has the first two, and 16 bytes.

Deleting the rule for a lossless queue has a cost. After a fall from 5 Mbit/s to 256 kbit/s, one stream's probes repeat 6.1 kB in 5 s, where they had repeated under 1 kB.
Its test now allows one window, 7.3 kB. The rule had also withheld the unsent byte from a stream whose acknowledgments were delayed.

These changed nothing beyond the noise, and were not kept: holding data while RTT samples show a queue, a limiter that ignores the return path or counts another gateway's packets, a slower growth of the limiter,
a larger budget on fast links, fewer padded responses, later acknowledgments, smaller probe packets, repetitions that rotate through the unacknowledged bytes, and fewer dials on a failed link.

## What the tests then found

| Symptom | Cause | Change |
| --- | --- | --- |
| With an RTT of 6 s, some flows stalled for 24 s | The link fails between acknowledgments. Each recovery reset the order, so the same streams used the window | A restart keeps the order. The worst stall of four runs fell to 0.69 of the bound |
| After an outage of a 10 Mbit/s link, the connector hedged 64 kB | Its report waited behind a feed's backlog that the limiter held back | The feed stays exempt on a link that was measured at the limiter's release rate |
| `handshakes_beside_a_feed` failed | Probably that each new connection's backlog was both copied and sent | On an only link, a probe replaces the transmission |

The feed is also no longer repeated while handshakes use a slow link, where that took 8 kB/s. That alone did not make the last test pass, and gained nothing measurable on the corpus.
A scan every 20 ms instead of 50 gave 27 failures instead of 33 among the schedules with few flows, but scans already take most of an overloaded worker.

## Each rule has a test

A temporary environment variable disabled 35 rules, one at a time, and each time a unit test of `stall/`, `stream/`, `link/reservation.rs` or `scheduler/redundancy.rs` failed.
They are the 14 that remain of [the earlier table](stall-probes.md), whole headers, whole datagrams, a datagram's remainder, the unsent byte, the byte after the previous probe, the window, whole backlogs,
the replaced transmission, the order after a restart, the reservation and its three corrections, the feed's exemption and its lead, no repetition beside handshakes, slower repetition for many streams,
the limiter for one long backlog, the budget's growth, prompt acknowledgments, and the limit of 256 streams. The remainder, the unsent byte, the reservation, the long backlog and that limit got their unit tests for this check.

## What is left

[The manual](../docs/promises.md#known-violations) has the result on new seeds. After a rebinding, announcements and padded responses for two gateways fill a 256 kbit/s uplink for 600 ms, before any downlink flow can resume.
Handshakes get 1 to 5 kB/s behind a feed's backlog. Dials that are in progress when a link stalls keep sending 16 kB/s into its queue.

## Short probes in a lossless queue

`known_issue_bytes_in_the_queue_of_a_lossless_link_are_not_probed` stays open. Probes of 16 bytes, while the only link's delay exceeds a late stall, lowered the repeated bytes only from 5,560 to 5,271.
The 34 short probes repeated about 750 bytes and each advanced the stream by one, so that every acknowledgment caused a long probe once the queue had drained. That change was not kept.
