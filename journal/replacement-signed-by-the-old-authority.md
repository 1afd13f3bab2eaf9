# After a replacement of the authority, the old one still signed

**Found by** an independent check of the operator's procedures, by a model.

**How it showed.** With the old root first in the directory's `ca.pem`, its intermediate authority signed every new certificate. Removing the old root then locked the fleet out.

**Cause.** The first certificate of the file counted as the root.

**Fix.** The root is the one whose key is present, or else the issuer of the newest intermediate authority. The earlier root's intermediates now also sign revocations.

**Cost.** None.

**Test.** `a_new_root_signs_and_the_earlier_intermediate_revokes_whatever_the_order_of_the_roots`.
