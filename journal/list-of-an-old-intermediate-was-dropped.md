# The appended list of an old intermediate authority was dropped

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** During a replacement of the authority, a vehicle was revoked in the old directory, whose root was offline. Its `ca.crl` was appended to the server's, as the manual says. The vehicle was still served 70 s later, and no status had an error.

**Cause.** Nodes take a list from the server only with its signer's certificate, and the new directory did not have the old intermediate's.

**Fix.** `ca.crl` now ends with the certificates of its directory's intermediate authorities. A directory with two roots distributes those that the other root has signed. Such a list also ends the warning that the other authority has not revoked a name.
Letting gateways apply the server's lists without a known signer was rejected: they pass lists on, and a connector could verify none of them.

**Cost.** About 600 bytes in `ca.crl` for each intermediate authority. Release 0.5 skips those sections. The old directory's revocation needs the command of 0.6.

**Test.** `the_server_of_a_new_authority_distributes_the_appended_list_of_the_old_intermediate`.
