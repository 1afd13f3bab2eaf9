# A replaced authority revoked the new one's certificates

**Found by** an independent check, by a model, of [revocation by lineage](revocation-by-lineage.md), which caused it. No release had it.

**How it showed.** After a replacement, the operator revoked the gateways' name in the old directory. Within 10 s the new server had revoked their new certificate, and the fleet was locked out.

**Cause.** The server applied every list's entries by lineage to every record, whichever authority had signed either.

**Fix.** Only the present root and its intermediate authorities bar a name in the directory. Another authority's entry passes on only through a recorded renewal of one of its own certificates.

**Cost.** A stolen vehicle that was enrolled under both authorities must be revoked under both, as the manual says.

**Test.** `a_replaced_authority_revokes_its_renewals_and_no_grant_of_the_new_one`.
