# A vehicle stayed late after its client had reconnected once

**Found by** an independent check of [the fix for waiting clients](healthy-with-waiting-clients.md), by a model. The service sent only rare events, and never read the request.

**Cause.** Unread requests of successive connections count together for 15 s after one was last seen. The second connection's own samples renewed that time, so the first request counted for good, although it had been reset.

**Fix.** Requests that have ended count for twice the time from the first unread request to the newest, within 15 to 150 s. A client that gives up on a hung service has made another by then.
25 s after the reconnect, the reported age fell from 28.7 s to 0.

**Cost.** A client that retries once at a hung service, and then waits for good, becomes healthy again, as one that never retries is.

**Still open.** The vehicle is late within that time, and while the first connection is only half-closed. The sockets then have the same history as those of a hung service with two messages: two requests unread, and no byte sent.
No rule can give both the right state, and a missed hang is the worse error. `known_issue_a_reconnect_to_a_service_that_needs_no_request_causes_no_delay` is expected to fail.

**Tests.** `a_request_that_was_reset_counts_only_until_the_next_retry_is_overdue`, which also covers clients with timeouts of 2 to 120 s, and `readiness_after_one_reconnect`.
