# The tunnel dropped packets far below its limit of 8 MiB

**Found by** an independent check of leads, by a model.

**How it showed.** Beside 300 other flows, a 2 s outage lost half of a 2 Mbit/s flow as `overflow`.

**Cause.** A shared stream held 256 KiB, as did the wait for a session, and any stream held 16,384 datagrams.

**Fix.** Only the class's budget limits a stream, and the wait for a session has as much. Each stream's first 64 KiB were already its own.

**Cost.** In an outage, a scan can fill its class's budget, as one fast flow always could.

**Test.** `a_shared_stream_and_the_wait_for_a_session_hold_as_much_as_a_dedicated_stream`.
