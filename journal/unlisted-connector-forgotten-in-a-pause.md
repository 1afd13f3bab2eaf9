# A connector that its name no longer listed lost its streams in a short pause

An independent check of the clients, by a model, paused such a connector for 11 s. Its streams were reset, although they wait 20 s for a listed one.

A gateway forgot it at the first lookup at which it was not connected. It now keeps it until it has been unreachable for 30 s, by the same rule as for
a connector that a reload has removed.

Test: `a_connector_that_its_name_no_longer_lists_keeps_its_streams_through_a_pause`.
