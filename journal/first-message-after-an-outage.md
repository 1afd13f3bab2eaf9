# The first message after an outage went to a node that had crashed in it

**Found by** an independent check of messages, by a model: 16 of 21,141 were lost in random outages, all written 0.3 to 1.5 s after a link's return. Each loss was counted and logged.

**Cause.** A forward recorded a stall only if one of its connections arrived during it. A forward that was idle therefore skipped [the confirmation](messages-sent-to-a-crashed-site.md).
The stall ends with any connection's first answer, so the next message took the dead connection, or the dead connector's session.

**Fix.** Each TCP forward looks for a stall every 250 ms. Its next connection then waits for a new session, or for a ping of a direct service's gateway.

| Option | Result |
| --- | --- |
| A count of the connection's stalls | It misses an outage in which a satellite link works and bars the forward's class |
| The links' counts of failures | They miss an interface that goes down, and would delay a connection after any one modem's failure |
| End the session as soon as the stall is seen | Every forward of the fleet would send a request just as the feeds catch up. Not built |
| **Record the stall, and confirm when a connection needs it** | Chosen |

**Cost.** A forward's first connection after a stall waits one round trip. For a direct service that was two, which [passed the bound](direct-alarms-waited-for-a-confirmation.md). A stall of under 250 ms can go unrecorded; a crash in it counts as one with the message in transit.

**Tests.** `first_messages_after_unseen_gateway_crash` and `first_messages_after_unseen_site_crash`. Each lost 6 or 7 of 60 messages without the fix.

## A pause of the agent

The same check paused the agent, restarted its gateway, and wrote 10 messages. All were lost: a pause is no stall, so they left at once on the old connection.
A forward now compares the endpoint's count of pauses before each stream, and treats a new one as a stall. That count includes a suspend. **Test:** `messages_at_crash_during_agent_pause`.
