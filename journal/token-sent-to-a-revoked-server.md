# A token went to the server of a revoked intermediate authority

**Found by** an independent check of the identity tools, by a model.

**How it showed.** During the recovery from a stolen server, `trenza enroll` gave that server the new token, although the vehicle had the revocation.

**Cause.** The handshake consulted no list.

**Fix.** It consults the installed and the received lists. A new vehicle has neither, so a token also names the revoked intermediate authorities.

**Cost.** Such a token is 17 characters longer for each, and release 0.5 calls it malformed.

**Test.** `no_token_goes_to_the_server_of_a_revoked_intermediate_authority`.
