# A feed kept only its last segment while no connector ran

**Found by** the project's recorder, with packet captures.

**How it showed.** A vehicle reached no connector for several seconds. Its feed then resumed, and stalled again for 27 s.

**Cause.** Without a stream, each new segment replaced its flow's earlier [copies](tunnel-segment-copies.md), and the sender was to repair the rest. The capture shows that it repeated all but one, and left that to a timeout which the outage had raised.
That the copies were lost in this way follows from the code, and was not captured.

**Fix.** A `realtime` flow keeps all its segments while the vehicle has no stream, as it does in one.

**Cost.** None beyond the existing limit of 512 KiB. A connector still keeps only the last segments for an absent vehicle, since it does not know their class.

**Test.** `a_feed_keeps_all_its_segments_while_no_hub_runs`.
