# A stopped reader made other vehicles lose video

**Found by** an independent check of limits, by a model.

**How it shows.** A direct service stopped reading until the gateway held `max_buffered_bytes`: the files of 36 vehicles by default, or of one with 16 MiB. A vehicle that did not use that service lost 53 to 67% of its video, but none without its 70 status connections. A slow S3 store did the same with a limit of 128 MiB, and not with the default.

**Cause.** At the limit, every connection with over 16 KiB was throttled in all of its streams, and the state of 70 streams alone is more than that. Video then got 4 KiB, which one lost packet exceeds, and its replacement streams were refused.

**Fix.** The pressure has steps (`memory_budget.rs`). At the limit, only identities above their share are throttled, and only in `standard` and `bulk` streams that have unread bytes. So the causing vehicle keeps its video too, which matters with a slow store, where every vehicle is a cause.
Gaps and the other classes are throttled at 1.25 times the limit, and identities within their share at 1.5 times.

| Rejected | Why |
| --- | --- |
| Not counting stream state | A peer could then open 32,768 streams on each connection for free, and lost packets still put video above 16 KiB |
| A threshold that follows the free memory | Credit is never taken back, so each stopped vehicle would halve what the next may have |
| Smaller windows under pressure | A sender's use of the connection's reserve assumes the initial window, and could wait for good |

**Result.** The other vehicle loses 0 of 7,208 datagrams beside 36 stopped vehicles, and 0 of 7,216 beside the slow store.

**Cost.** A gateway can buffer 1.5 times `max_buffered_bytes`. The status has one more counter, since nothing showed the limit.

**Tests.** `video_beside_stopped_reader`, `flows_with_a_reader_keep_their_rate_beside_a_backlog_at_the_memory_limit` and `an_identity_within_its_share_is_throttled_last`.
