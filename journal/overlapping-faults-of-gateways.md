# Stalls after overlapping faults of gateways

**Found by** an [independent check](independent-check.md) of the programs, by a model: feeds stalled for up to 7.4 s, worst when the only working gateway had just restarted.

A simulation with random crashes, partitions and losses of the connector on three gateways, 200 seeds for each class, still showed 4 `realtime` and 24 `standard` runs past the bound of 1.09 s, with at most 3.4 and 2.0 s.

**Cause of the worst.** A dial for the standby's replacement excludes the standby's gateway. When that gateway restarted and reset the standby, the dial went on for 3 s to a partitioned one, and only one such dial runs at a time.

**Fix.** The loss of the standby cancels an unanswered dial, so the next one includes its gateway.

**Left.** A gateway that acknowledges but does not relay is suspected only after 0.7 s and two RTTs beyond a report's timeout, in classes without hedging, and a handshake and an attachment follow. That exceeds the bound by design,
since such a stream may only be waiting for its link. The other `realtime` misses are not traced. Direct connections to dead gateways move 2.1 to 3.2 s after another gateway returns: the verdict needs 2 s of its answers,
because a shorter time would reset connections through a paused gateway.

**Tests.** `feeds_continue_within_2_s_after_overlapping_faults_of_gateways`, and `known_issue_streams_continue_within_the_bound_after_overlapping_faults_of_gateways` for the rest.

**Tried later.** With 0.15 s instead of the 0.7 s, video leaves an isolated gateway within the bound. Two faults still stall a `standard` stream for 1.3 and 1.5 s in the first seeds that fail.
It was not kept: a report that only waits for its link would then make the endpoint replace the standby on which feeds hedge.
