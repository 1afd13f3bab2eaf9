# A renewal that was not saved silenced the expiry alert

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With a full state disk and 20 days left, `trenza_certificate_expiring_peers` was 0 in 45 of 45 samples.

**Cause.** The agent tried the new certificate before it wrote it, and the gateway kept the latest *expiry* that a process had ever shown.

**Fix.** The agent writes the file before the trial, and only renames it afterwards. The gateway reports a process again once that presents an earlier certificate. The agent's own status shows the saved one.

**Cost.** If a handshake with the old certificate ends over 400 ms after one with the new, the warning stays until the next handshake.

**Test.** `a_renewal_that_is_not_saved_hides_no_expiry`.
