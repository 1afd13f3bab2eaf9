# A revoked name renewed into a new authority

**Found by** an independent check of the identity tools, by a model.

**How it showed.** During a replacement, `revoke --name` succeeded in both directories. The vehicle then renewed its old certificate at the new server, and outlasted the old authority.

**Cause.** The new directory could not revoke the old certificate, and barred nothing else.

**Fix.** The server refuses a [lineage](revocation-by-lineage.md) that its present authority has revoked, whoever signed the certificate. A revocation is saved even if the command then fails for an earlier authority's certificates.

**Cost.** None.

**Test.** `a_revoked_name_does_not_renew_into_a_new_authority`.
