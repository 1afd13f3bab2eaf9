# The pause guard of a distributed stream never waited

**Found by** an independent check of the library, by a model. A node resumed after 5 s and executed a request whose client had reset it and exited.

**Cause.** `accept_distributed` gave its stream neither a worker nor a timer, so it knew of no pause.

**Fix.** The stream gets its connection's worker. That alone could lose bytes: the client forgets what a node has read, and the node would discard them if its guard then failed.
A node's reads therefore wait for the client's answer themselves.

**Cost.** One round trip on each stream after a pause, also on those accepted in the next 10 s.

**Test.** `a_node_of_a_distributed_stream_confirms_its_client_after_a_pause`.
