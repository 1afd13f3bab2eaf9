# The failure of a slow link stalled a feed to noq for 12 s

**Found by** an independent check of the library, by a model. noq sends all acknowledgments on its first path. When that has 650 ms and fails, a 30 ms link beside it gets none.

**Causes.** The fast link then fails and recovers with each challenge. Each recovery reinjected the slow link's flight, probes included, so no packet timed out there, and the link stayed healthy for 10 s.
With that fixed, its own timeouts still took over 3 s: one to become suspect, one and a half to fail, and two for the challenges.

**Fix.** A link takes over the timeout of reinjected packets. And the path that carried the latest ACK frame is abandoned once it has received nothing for 0.8 s, or its
probe timeout, after a much faster link's acknowledgments became overdue, if that link answers challenges. In a trace, acknowledgments resumed 1.15 s after the failure, 0.8 s after the last one.

**Left by that fix.** What noq itself had in flight on the dead path arrives about 3 s later. It retransmits that when it discards the path, three of its probe timeouts after PATH_ABANDON (`PathTimer::PathDrained` in noq-proto),
and no frame shortens that. An echo therefore has a gap of 4.0 to 4.6 s, against over 10 s before.

**Cost.** A server now closes such a slow path after an outage of about 0.8 s, as it does a fast one.

**Tests.** `link_whose_packets_were_all_reinjected_still_becomes_suspect` and `silent_slow_path_with_the_peers_acknowledgments_is_abandoned_within_the_bound`.

## Moving the path instead

No frame shortens that timer, but the path need not be abandoned. noq's server follows any packet of a path to a new address, and its client moves a path to the local address at which
a packet arrives. The acknowledgments of its next packets then reveal the loss.

- A client migrates a broken path with an RTT of 200 ms or more to the link that answers, with a new connection ID. It abandons the path if that would leave no path ID for the slow link.
- A server challenges the answering link's address on that path, and abandons it only if no response comes within two RTTs and 100 ms.
- With that alone, 12 of 24 runs still took 2.9 to 3.5 s. The slow path had to have carried the very last ACK frame, and one on the fast link disabled the early detection. Now it is enough that the slow path carried one within an RTT of the fast link's failure.

| Trenza's role | Longest gap of the echo in 30 runs |
| --- | --- |
| Client | 0.88 to 1.09 s |
| Server | 0.85 to 1.18 s in 26, and 2.6 to 4.2 s in four |

**Open.** In the two of those four that were traced, noq moved the path but sent nothing on it in time, probably because of its congestion window. A longer wait would pass the bound for a peer that does not follow the challenge.

**Cost.** The connection keeps a second path on the fast link. A client frees it at its next such migration. A server abandons the slow path of a client that ignores the challenge about 150 ms later.

**Tests.** `feed_continues_after_the_failure_of_a_slow_link`, and `known_issue_feed_continues_after_the_failure_of_a_slow_link` for the server.
