# A silent service host was reported after 15 minutes

**Found by** an independent check of forwarding, by a model, in every class but `realtime`.

**Cause.** Only `realtime` connections had a timeout below the kernel's.

**Fix.** The others are checked every 20 s, and reset after seven retransmissions and 20 s without any acknowledgment. A paused reader answers its window probes, and keeps its connection.

**Cost.** A connection with unacknowledged bytes no longer survives over 25 to 45 s without a route to its service. One timer for each connection, and 9,000 system calls a second for 180,000; not benchmarked.

**Test.** `a_standard_connection_is_reset_when_its_services_host_falls_silent`.
