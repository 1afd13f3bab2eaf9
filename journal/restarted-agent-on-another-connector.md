# A restarted agent's former connector did not learn of the restart

**Found by** an independent check under faults, by a model. A vehicle lost power while it used the other site's connector, and returned to its own site. The service's former connections had no reset 90 s later, against 4.7 s with one connector. Release 0.5 does the same.

**Cause.** A connector ends the streams of a vehicle's earlier process at the [first session request](streams-of-a-shared-certificate.md) of the next one. That request reached only the connector that the gateway selected.

**Fix.** A gateway repeats a request that names no previous session to the service's other connectors, also to those that a reload has removed. The request proves nothing by itself: as before, a stream ends only once a gateway has closed
its attachments, or lost them, and its client has not answered. Agents and connectors of release 0.5 need no change for that.

| Option | Why not |
| --- | --- |
| The agent requests a session at each index | It does not know their number, and would pay for them on its links |
| The gateway aborts the old attachments as it does at an idle timeout | That resets at once, and does nothing if the old process's gateway has crashed too |

**Cost.** At an agent's start, each other connector gets one request for each forward, and keeps an unused session. Nothing is added on the vehicle's links. A connector that this gateway has no connection to is still not told.

**Tests.** `agent_restart_with_change_of_connector`, `second_agent_on_another_connector`.
