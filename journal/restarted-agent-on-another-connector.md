# A restarted agent's former connector does not learn of the restart

**Found by** an independent check under faults, by a model. A vehicle lost power while it used the other site's connector, and returned to its own site. The service's former connections had no reset 90 s later, against 4.7 s with one connector. Release 0.5 does the same.

**Cause.** A connector ends the streams of a vehicle's earlier process at the [first session request](streams-of-a-shared-certificate.md) of the next one. That request reaches only the connector that the gateway selects.

**Open.** The others wait as for a vehicle that stays off. A fix must tell every connector of the service: the gateway could repeat a process's first request to each, or the agent could request a session at each index, as the tunnel does. Neither was built.

**Test.** The expected failure `agent_restart_with_change_of_connector`.
