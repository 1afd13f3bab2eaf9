# Jitter of 160 ms collapsed a link's rate

**Found by** an independent check of the transport, by a model.

**How it shows.** On a lossless link of 10 Mbit/s and 50 ms, an upload got 0.4 to 0.5 Mbit/s with `jitter_ms` of 160 or more, and 9.3 Mbit/s with 120. Feeds kept the bound. Release 0.4 does the same.

**Cause.** A guess: jitter beyond `MAX_JITTER` (`congestion/model/baseline.rs`) counts as a queue.

**Open.** `upload_rate_with_jitter` is expected to fail.
