# A replaced standby stayed open at its gateway

**Found by** an independent check of a fleet under partitions, by a model.

**How it showed.** After a standby's gateway had been cut off for 8 s, it sent 39 packets a second on the closed connection until the idle timeout. Release 0.5 sent none.

**Cause.** A silent standby is replaced before its verdict, so its close is lost in the partition. Only a verdict made the client notify the gateway afterwards.

**Fix.** Any connection that the client closes while its gateway is silent beside an answering one counts as abandoned. That costs the same dials as a verdict.

**Test.** `standby_that_is_replaced_during_a_partition_is_closed_at_its_gateway_afterwards`.
