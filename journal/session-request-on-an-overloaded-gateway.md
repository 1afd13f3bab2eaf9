# Messages waited for a session request on an overloaded gateway

**Found by** an independent check under overload, by a model, before any release had the bug.

**How it showed.** Two of four gateways had 1% of a core. Behind those, closed clients' messages through a connector were up to 28 s old, while the same vehicles' feeds moved to the standby at once.

**Cause.** After a stall, a new stream waits until its connector has answered a session request. That request left the primary only while the primary was stalled.
An overloaded gateway stalls repeatedly, and in between acknowledges packets but relays late. A trace showed requests that it had not answered after 7 s.

**Fix.** A request for which streams have waited for 150 ms is also sent through the other gateway, and the first answer counts. Both requests follow the stall, so either proves that the connector is alive.
The second counts only if it continues the latest session, so the primary still selects the connector and its site. Opening streams without an answer, as 0.5 did, [loses messages](first-message-after-an-outage.md).

| Oldest message, with 10 vehicles | In the overload's first 5 s | In its next 30 s |
| --- | --- | --- |
| Without the second request, one run | 5.4 s | 28.5 s |
| With it, three runs | 1.6 to 2.4 s | 0.8 to 0.9 s |
| 0.5, one run | 4.4 s | 1.7 s, and 0.3 s in the last 20 s |

**Test.** `a_session_is_confirmed_through_the_standby_while_the_primary_does_not_answer`.
