# Joining a store replaced the former one

**Found by** an independent check of earlier leads, by a model.

**How it showed.** A gateway got another site's store, and the operator ran the advised `trenza store adopt`. Its former site then refused its own, unchanged store.

**Cause.** The new ID always named the gateway's pinned store as an ancestor.

**Fix.** An unrelated pin is left out if the directory is a valid store, or a copy of one that a peer uses. Otherwise the directory may be a backup that replaces the pinned store, as before.

**Cost.** Each node that joins needs its own `adopt`.

**Test.** `a_gateway_that_joins_another_store_leaves_the_former_one_to_its_peers`.
