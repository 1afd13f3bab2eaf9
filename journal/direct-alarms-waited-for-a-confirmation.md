# Direct alarms passed the bound on satellite while their gateway was confirmed

**Found by** an independent check of clients' records, by a model. Release 0.5 [confirms nothing](first-message-after-an-outage.md), and took 0.4 to 1.2 s.

**How it showed.** The bound on satellite is 2.95 s. An alarm for a direct service took 3.1 to 4.0 s when only satellite returned from an outage, and 3.6 s at a plain failover, 20 s after an outage had ended.

**Cause.** The confirmation was `ping_peer`, which takes two round trips, and three if another forward has just begun one. Only a forward's next connection started it, however much later, and on whatever link was then in use.

**Fix.** A repeated `identify` request confirms the gateway in one round trip, and release 0.5 answers it too. An idle forward sends it by itself, 2 s after the stall's end.
The two alarms now take 1.7 to 2.0 s and 0.4 s.

| Option | Result |
| --- | --- |
| Any packet of the connection after the stall | Not built. A modem's queue can deliver one that the gateway sent before its crash |
| A ping of one round trip | Not built. Callers share tokens, so it would shorten a concurrent ping of two |
| Confirm idle forwards through a connector too | Not built. Their alarm takes 1.7 s, and a session's request costs the connector far more |

**Cost.** One short stream for each direct TCP forward after each stall.

**Tests.** `direct_alarms_at_return_of_satellite`, `direct_alarms_at_failover_after_past_outage`.
