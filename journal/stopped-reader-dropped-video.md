# A stopped reader made other vehicles lose video

**Found by** an independent check of limits, by a model.

**How it shows.** A direct service stopped reading until the gateway held `max_buffered_bytes`: the files of 36 vehicles by default, or of one with 16 MiB. A vehicle that did not use that service lost 53 to 67% of its video, but none without its 70 status connections. A slow S3 store did the same with a limit of 128 MiB, and not with the default.

**Cause.** By reading: stream state counts as buffered bytes, so 70 connections exceed the 16 KiB that protect small users (`connection/memory.rs`). Video then gets a window of 4 KiB, and its replacement streams are refused.

**Open.** `video_beside_stopped_reader` is expected to fail.
