# A vehicle was healthy while its clients awaited replies from a hung service

**Found by** an independent check of the clients, by a model. Each message had its own connection, which stayed open for the reply. From 7 to 27 s after the service's SIGSTOP, the agent was ready in 40 of 40 polls.

**Cause.** An [unread request](healthy-with-unread-requests.md) counted only after a FIN.

**Fix.** It counts on an open connection too. One that is reset after 0.9 s unread counts as discarded, by a last sample before the reset.
Two changes keep a timely feed from being called late: a request counts from the first sample that shows it, because its connection may have been idle for long, and it no longer stays unread once the kernel hides the service's queue.

**Result.** Ready in 0 of 40 polls: directly, through a connector, with `mosquitto_pub`, and with clients that reset after 1 s.

**Cost.** One sample as a stream fails. A service that neither reads nor sends on two connections of one vehicle makes it `late`, even if it has no use for their requests.

**Not covered.** Clients that reset each connection within 0.9 s, which is inside the feed's bound.

**Test.** `a_feed_is_late_while_its_clients_await_replies_from_a_hung_service`, which timed out before.

The same check found a timely feed late if its service half-closed before reading. The [fix for half-closing services](healthy-with-a-half-closing-service.md) had ended that: ready in 50 of 50 polls, against 3.
