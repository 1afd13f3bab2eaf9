# The failure of a slow link stalled a feed to noq for 12 s

**Found by** an independent check of the library, by a model. noq sends all acknowledgments on its first path. When that has 650 ms and fails, a 30 ms link beside it gets none.

**Causes.** The fast link then fails and recovers with each challenge. Each recovery reinjected the slow link's flight, probes included, so no packet timed out there, and the link stayed healthy for 10 s.
With that fixed, its own timeouts still took over 3 s: one to become suspect, one and a half to fail, and two for the challenges.

**Fix.** A link takes over the timeout of reinjected packets. And the path that carried the latest ACK frame is abandoned once it has received nothing for 0.8 s, or its
probe timeout, after a much faster link's acknowledgments became overdue, if that link answers challenges. In a trace, acknowledgments resumed 1.15 s after the failure, 0.8 s after the last one.

**Left.** What noq itself had in flight on the dead path arrives about 3 s later. It retransmits that when it discards the path, three of its probe timeouts after PATH_ABANDON (`PathTimer::PathDrained` in noq-proto),
and no frame shortens that. An echo therefore has a gap of 4.0 to 4.6 s, against over 10 s before.

**Cost.** A server now closes such a slow path after an outage of about 0.8 s, as it does a fast one.

**Tests.** `link_whose_packets_were_all_reinjected_still_becomes_suspect` and `silent_slow_path_with_the_peers_acknowledgments_is_abandoned_within_the_bound`.
