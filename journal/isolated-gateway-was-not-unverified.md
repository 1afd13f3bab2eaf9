# An isolated gateway did not say `store_unverified`

**Found by** an independent check of uploads, by a model.

**How it showed.** After 30 s without a peer, a running gateway gave receipts from a moved store's original, and its status had no flag.

**Cause.** The flag counted the peers that had ever answered.

**Fix.** It counts those that answer now.

**Cost.** None.

**Test.** `a_running_gateway_that_loses_its_peers_says_that_its_store_is_unverified`.

## Why that gateway still gives receipts

A node that reaches no peer, and whose directory nobody has changed, has the same inputs whether its peers are down or have moved the store. If it refuses, the last node of a cluster saves no file.
The adopting node cannot change the original either, because only the operator knows where that is now. Those receipts are true while the original exists, so the manual's move now deletes it only after its new files have gone to the consumer.
A restore over a store in use is done by another program with write permission. Only an immutable flag would stop it, and the consumer with it.
