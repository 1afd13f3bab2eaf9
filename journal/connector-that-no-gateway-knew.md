# A feed waited 15 s for a connector that no gateway knew

**Found by** the project's own check `message_at_replacement_of_whole_backend`: the connectors and gateways return with empty state directories.

**Cause.** A gateway reported a process that it had never heard as unknown, which starts no [failover](connector-failover.md). Only 15 s of refusals reset the stream.

**A fix that was undone.** Once a gateway had tried every address of the service, it reported such a process as silent since it began to watch them. An independent check of that change, by a model, found two needless resets:

- One of two gateways lists a new connector, and restarts. The other reports a timeout that has long ended, for a process at an address that it has never tried. In four runs, 10 of 12 feeds on that connector were reset, and none without the change.
- A gateway starts before its network, and [hears another connector first](return-of-the-backend-network.md).

A gateway cannot tell a process that has ended from one at an address that it lacks. A rolling change of the list is routine and the loss of every state directory is not, so the wait of 15 s stays.
The agent could tell them apart, if each gateway that has heard the process answers that it no longer knows it. That was not built.

**Also open.** A closed client's message that the lost process may have seen is counted only at its deadline. These two cases give the agent the same answers until then:

1. The process has crashed, and its successor has no record.
2. It has stopped with a record that the message is undelivered, and only a gateway that is down at present lists its successor.

In the second, an early count would drop a message that is delivered once that gateway returns. Vehicles could keep each gateway's knowledge of addresses for it, which was not built: it would change only the time of a count.

**Tests.** `restart_of_only_gateway_that_lists_connector`, and the expected failures `feed_at_replacement_of_whole_backend` and `message_at_replacement_of_whole_backend`.
