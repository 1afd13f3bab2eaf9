# A restored server with a revoked intermediate authority was cut off

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** The backup was from before its intermediate authority's revocation. `trenza cert revoke` exited with 0 and the vehicle stayed served, and `trenza enroll` got a certificate that every gateway refused.

**Cause.** Gateways refused that server's handshake, so they neither gave it the lists that it lacked nor took its own.

**Fix.** After that refusal, a gateway connects again without its lists. It gives the server what it lacks, and takes only lists that a root has signed, because a thief may have the intermediate's key. It takes no grant of a late renewal, and still reports the server as unreachable.
The server then issues nothing until `trenza cert intermediate`, and revocations with the root's key apply meanwhile.

**Cost.** One more connection at each poll of such a server. It learns the lists and the gateway's certificate, which are public.

**Test.** `a_server_from_before_its_intermediates_revocation_learns_of_it_and_still_revokes`.
