# After a restore, a revocation missed the vehicle

**Found by** an independent check of the identity tools, by a model.

**How it showed.** The vehicle had renewed since the backup. `revoke --name` exited with 0, and the vehicle stayed in service and renewed again.

**Cause.** Only recorded serial numbers were revoked.

**Fix.** Lists also [revoke by lineage](revocation-by-lineage.md). A name without any record needs `--unrecorded`, since it is usually a typing error.

**Cost.** Peers of release 0.5 still refuse only the recorded certificates.

**Test.** `a_revocation_covers_a_renewal_that_the_backup_lacks`, `a_name_that_the_backup_lacks_is_revoked_on_request`, `no_wrong_clock_spares_an_earlier_certificate_or_bars_a_later_one`.
