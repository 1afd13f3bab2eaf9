# A test of a truncated message depended on the link's throughput

**Found by** a run of the project's tests.

**How it showed.** `large_message_at_connector_stop` failed once, and in none of 126 repetitions: the truncated message was not counted within 10 s.

**Cause.** Until a connector has confirmed 64 KiB, the agent keeps a copy and waits for the successor's stop record, as the manual says. The test starts no successor, and its link carried only just that much in the drain of 5 s.
At 112 instead of 128 kbit/s it failed four of four runs, with release 0.5 too.

**Fix.** The service reads 96 KiB before the stop. The rate, the timeout and the assertion are unchanged. It now passes at 96 kbit/s too.
