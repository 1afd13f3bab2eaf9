# An error's advice locked a vehicle out

**Found by** an independent check of routers, by a model.

**How it showed.** A vehicle had renewed into another network. Reusing the old one was refused with "first revoke FILE", which also revoked the renewal.

**Cause.** The advice ignored that a revocation includes descendants.

**Fix.** If the certificate has a renewal in force, the message advises a new token for that vehicle first. Otherwise it says that the revocation ends an access.

**Cost.** None.

**Test.** `the_advice_for_a_network_that_a_vehicle_has_left_does_not_revoke_its_renewal`.
