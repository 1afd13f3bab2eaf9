# `cert list` ignored the intermediate authority

**Found by** an independent check of the identity tools, by a model.

**How it showed.** It called certificates valid whose intermediate was revoked or had expired, and `renewal --late` refused the locked-out vehicle.

**Cause.** Only the first certificate of a record was read.

**Fix.** A record has the expiry and the revocations of its whole chain. A renewal under another issuer does not inherit its parent's revoked intermediate.

**Cost.** None.

**Test.** `the_list_shows_the_state_of_the_intermediate_authority`.
