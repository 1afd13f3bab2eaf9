# A feed waited 15 s for a connector that no gateway knew

**Found by** the project's own check `message_at_replacement_of_whole_backend`: the connectors and gateways return with empty state directories.

**Cause.** A gateway reported a process that it had never heard as unknown, which starts no [failover](connector-failover.md). Only 15 s of refusals reset the stream.

**Fix.** Once a gateway has tried every address of the service, it reports such a process as silent since it began to watch them. The ordinary rule then applies: a feed is reset only if another connector answers, and no
gateway that the vehicle asks hears its own. A gateway with an outdated list therefore resets nothing by itself.

**Still open.** A closed client's message that the lost process may have seen is counted only at its deadline. These two cases give the agent the same answers until then:

1. The process has crashed, and its successor has no record.
2. It has stopped with a record that the message is undelivered, and only a gateway that is down at present lists its successor.

In the second, an early count would drop a message that is delivered once that gateway returns. Vehicles could keep each gateway's knowledge of addresses for it, which was not built: it would change only the time of a count.

**Tests.** `feed_at_replacement_of_whole_backend`, and the expected failure `message_at_replacement_of_whole_backend`.
