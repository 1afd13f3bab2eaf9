# A renewal that was not saved silenced the expiry alert

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With a full state disk and 20 days left, `trenza_certificate_expiring_peers` was 0 in 45 of 45 samples.

**Cause.** The agent tried the new certificate before it wrote it, and the gateway kept the latest *expiry* that a process had ever shown.

**Fix.** The agent writes the file before the trial, and only renames it afterwards, so no gateway sees a certificate that the disk cannot hold. The agent's own status shows the saved one.

**Tried and removed.** Making the gateway report a process again once it presents an earlier certificate. A server records a certificate only when it is new for that process, so it never saw the return; the test passed only when the old connections happened to end first.

**Limit.** If the trial fails after one gateway has accepted it, because another refuses it or the rename fails, that one gateway stays silent while the old connections last. The others and the agent still warn.

**Test.** `a_renewal_that_is_not_saved_hides_no_expiry`.
