# Datagrams were delivered up to 61 s late after a pause

**Found by** an independent check of recorded histories, by a model: a process that was paused while it delivered a backlog continued with it afterwards.

**Cause.** Only the sender expired datagrams, and these were acknowledged. They waited at the receiver for their pacing, with no age.

**Fix.** The receiver measures for how long its delivery has made no progress, in time since boot, which includes a suspend. Beyond the deadline, and at least 1 s, it drops all that it has received.
That also covers a long wait for the peer's answer after a pause, and a socket that stays full.

Computing each age from the intervals in the frames was rejected. They saturate at 65 ms, and those of expired datagrams are missing, so fresh ones would be dropped.
A timestamp in each frame would change the format. A pause shorter than the deadline has [its own fix](udp-backlog-after-a-short-pause.md).

**Test.** `a_backlog_whose_deadline_passes_during_a_pause_of_its_receiver_is_dropped`.
