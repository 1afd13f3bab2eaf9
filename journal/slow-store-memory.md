# A slow store took 10 MiB for each vehicle

**Found by** an independent check of limits, by a model: 6.3 GiB for 800 vehicles with a slow S3 store, against 1.5 MiB each in the sizing guide.

**Cause.** Only a vehicle's uploads had a limit. Each of its three large files held a part that was being written, up to 2.25 MiB of chunks that had been extended to whole parts, and a window of 512 KiB.
Those windows alone exceed `max_buffered_bytes` at 700 vehicles.

**Fix.** Each connection may always run one large file of up to 16 MiB, and one longer. Further ones share 256 slots by default (`admission.rs`). A large file waits before its first report, so its sender has sent nothing yet,
and frees its permit once the store has its last byte. Chunks for S3 are no longer extended, since it collects whole parts anyway.

| Rejected | Why |
| --- | --- |
| Waiting only while the store is behind | A fleet that returns from an outage starts all files before any write shows that |
| Letting small files wait too | Tried, and an independent check of the change, by a model, showed that a gateway then saved nothing. They have no first report, so they stayed in the transport and reached `max_buffered_bytes`, and their refused packets starved the admitted files. They keep their bound of 8 MiB for a vehicle |
| Interrupting running uploads | Their unsaved parts are sent again on metered links |
| One budget without a slot for each connection | Vehicles without coverage would hold it for 7.5 minutes |

**Result.** With 100 vehicles, a store of 20 MB/s and a limit of 128 MiB, the gateway has 549 MiB instead of 1,389. Each running upload takes about 3 MiB.

**Cost.** With over 256 further large files on a gateway, a vehicle sends one of each size at a time, also to a fast store. Its link stays busy, but a long file can wait behind another, and `trenza send` can time out meanwhile.
With one slot for all sizes, an independent check by a model saw a report of 2 MB time out behind a recording.

**Tests.** `a_store_that_takes_no_part_bounds_what_the_gateway_receives`, `limits::concurrent_uploads` and `a_connections_first_file_needs_no_shared_slot`.
