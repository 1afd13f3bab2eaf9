# Video was reordered when it left an overloaded gateway

**Found by** an independent check of overloaded gateways, by a model, before the [moves](moving-load-between-gateways.md) were released.

**How it showed.** With a gateway at 3% of a core, in 2 of 3 runs, about 30 datagrams reached the service after others that were 5 s newer. The move also waited up to 10 s.

**Cause.** The move reused the end of a flow at a drain, which waits for the gateway's confirmation only as long as a datagram may live, and then starts on the next gateway.
A gateway that is merely slow still had datagrams to deliver.

**Fix.** A move by choice has no timeout: it waits for the confirmation or the connection's failure. After `deadline_ms`, the agent resets the stream and ends an empty one instead.
That replaces the earlier stream at the gateway, in release 0.5 too, so its confirmation proves that nothing more is delivered.

A drain at first kept its timeout. A later check, by a model, reproduced the fault there, with up to 1,866 datagrams, and in release 0.5 too. Both now end a flow in the same way,
so video can wait for a slow gateway until that exits.

**Tests.** `video_stays_in_order_when_it_leaves_a_slow_gateway_that_drains`, `video_stays_in_order_when_it_leaves_a_gateway_that_is_slower_than_its_deadline`.
