# A task panicked while a UDP flow opened

**Found by** an independent check of commit e8c258e, by a model.

**How it showed.** A gateway was paused while UDP flows waited for a slow lookup, and their streams expired. The flows' tasks panicked. The process survived, and the flows recovered.

**Cause.** After the peer's confirmation, `EarlyInput::read_during` polled a stream of chunks that had ended.

**Fix.** The stream is fused.

**Test.** `pause_during_udp_open`.
