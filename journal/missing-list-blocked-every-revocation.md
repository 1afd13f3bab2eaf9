# One authority's missing list blocked every revocation

**Found by** an independent check, by a model, of [revocation by lineage](revocation-by-lineage.md), which caused it. No release had it.

**How it showed.** With a `ca.crl` from before the latest `cert intermediate`, `revoke --name` failed for every name.

**Cause.** Every authority signs the entry, and none may start a new list, which would reinstate what the missing one revokes.

**Fix.** An authority without a list is left out, with a warning, unless it has issued one of the recorded certificates.

**Cost.** None.

**Test.** `a_missing_list_of_one_authority_blocks_no_revocation_under_another`.
