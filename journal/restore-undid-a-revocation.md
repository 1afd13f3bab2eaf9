# A restore of the authority undid a revocation

**Found by** an independent check of the identity tools, by a model.

**How it showed.** The revoked vehicle renewed through a newly installed gateway, and then every process served it.

**Cause.** The server trusted only its own list, and a renewal escaped the revocation of its parent.

**Fix.** A gateway sends the server each list that its bulletin lacks. The server verifies and keeps them, and revokes what it has issued meanwhile. A renewal also keeps its [lineage](revocation-by-lineage.md), so a process that has the revocation refuses it at once. A token that the restore has brought back is refused by its generation.

Lists now travel in more directions, so an intermediate authority's list must have its signer's own name and key identifier. A receiver without that certificate would take it for a damaged list of the issuer that it names.

A list could also omit entries after its predecessor's `nextUpdate`, which a restored authority reaches with a clock that is 20 years ahead. That now holds only for lists that last under ten years.

**Cost.** A merge reads every record under the directory's lock. A restore still makes a used token usable until it expires: nothing that survives names it. The manual removes the tokens.

**Test.** `the_server_takes_back_the_revocations_that_a_restore_has_lost`, `a_list_from_the_far_future_lifts_no_revocation`.

**Not fixable.** A restored directory has the same bytes as before a token's use or a network's assignment, and the vehicle that got the certificate may not have connected since. No process could then know of either.
