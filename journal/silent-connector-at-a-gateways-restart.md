# A feed waited 17.7 s for a silent connector if its gateways restarted

**Found by** an independent check of the clients' connections, by a model. A feed's connector was paused, and 0.5 s later its gateways crashed and restarted with their state directories. Release 0.5 does the same.

**Cause.** A gateway reported a process that it had not heard since its start as [unknown](connector-that-no-gateway-knew.md), which starts no failover.

**Fix.** If `connectors.json` names that process as the latest at an address, and a dial there has failed, it is reported as silent since the gateway's start. The timeout is 3 s longer than usual, for a slow first dial.
The fix that was undone did that for any unknown process, also one at an address that the gateway had never tried. This one reports only what the gateway would without its restart.

**Cost.** A live connector that no restarted gateway hears for 4.5 s, while they hear another, now loses its feeds, as it does after 1.5 s without a restart.

**Test.** `gateway_restart_beside_paused_connector`.
