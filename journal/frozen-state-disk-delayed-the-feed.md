# An agent that started on a frozen state disk carried no feed

**Found by** an independent check of disk faults, by a model.

**Cause.** The start created the state directory, bound `control.sock`, saved its serial numbers and credentials, and removed the counts of held messages. Each of those blocks until the thaw, even `mkdir` of a directory that exists.

**Fix.** Each runs on a thread, for which the start waits 1 s. The feed needs none of them. `control.sock` is bound once the removal of the earlier one has returned, and so after the thaw.

**What remains.** The very first start must create its directory and its secret. A disk that also blocks reads delays every start, since it may hold the renewed certificate.

**Test.** `an_agent_that_starts_on_a_frozen_state_disk_carries_its_feed`.

## Gateways and connectors

**Found by** the same check. They served nothing until the thaw, because their start also wrote `server-process` and tried the disk for the record of UDP ports.

**Fix.** Both run on such a thread too. While one write is blocked, the start waits only 100 ms for each further one.

**Cost.** Without `server-process`, a gateway whose `node_id` has changed resets its predecessor's connections [later](restart-with-a-new-node-id.md).

**Tests.** `a_gateway_that_starts_on_a_frozen_state_disk_carries_its_feed`, `a_connector_that_starts_on_a_frozen_state_disk_carries_its_feed`.
