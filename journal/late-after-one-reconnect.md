# A vehicle stayed late after its client had reconnected once

**Found by** an independent check of [the fix for waiting clients](healthy-with-waiting-clients.md), by a model. The service sent only rare events, and never read the request.

**Cause.** Unread requests of successive connections count together for 15 s after one was last seen. The second connection's own samples renewed that time, so the first request counted for good, although it had been reset.

**Tried and reverted.** Requests that had ended counted only for twice the time from the first unread request to the newest, within 15 to 150 s. 25 s after the reconnect, the reported age fell from 28.7 s to 0.
An independent check, by a model, then gave a hung service a client whose timeout rose from 3 to 60 s. Its dead feed was timely in 41 of 65 statuses, against none before, and for good if the client retried only once.

**Still open.** The relay sees the same as at a hung service with two messages: two requests unread, and no byte sent. No timeout separates them, and a missed hang is the worse error.
Whether the service has [closed the first connection](unread-requests-of-ended-connections.md) would be further evidence, which is not used.
`readiness_after_one_reconnect` and `known_issue_a_reconnect_to_a_service_that_needs_no_request_causes_no_delay` are expected to fail.

**Tests** against the reverted rule: `a_hung_service_has_a_delay_at_any_retry_timeout` and `readiness_with_hung_service_and_longer_retry`.
