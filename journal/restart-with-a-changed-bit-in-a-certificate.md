# A restart applied a certificate with a changed bit

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A running agent refused a certificate with one changed bit in its signature, or a `ca.pem` with one in its key. After a restart it used the file, connected to no gateway, and overwrote its saved copy.

**Cause.** [The saved copies](restart-with-a-damaged-certificate.md) stood in only for a file that does not parse.

**Fix.** A start prefers the certificate that the authorities have issued, judged at its time of issue because the clock may be unset. At a start and at a reload, a `ca` file is damaged if one of its authorities has the signature of an earlier one
but other contents, and either the earlier one's own signature is valid or the own certificate fails with the file. Otherwise the file may be a repair. The first version had only the last condition, and only at a start;
a second check, by a model, got past it with the other of two authorities. A third found that `trenza check` still accepted such a file; it now fails.

**Rejected.** Using the saved authorities whenever the own certificate fails with the file's. An operator who replaces a compromised authority and restarts would then still trust the old one.

**Cost.** A few signature verifications at a start.

**Test.** `a_process_restarts_with_its_saved_certificates_if_a_bit_of_their_files_has_changed` and `a_second_authority_can_be_repaired_but_not_damaged`.
