# A router that had moved was served under its former name

**Found by** an independent check of the identity tools, by a model.

**How it showed.** A router renewed as `ambulance-1` and was enrolled as `ambulance-2`. After a revocation and a restart, or with an empty certificate file, the service saw `ambulance-1` again.
So it did when the operator installed the new files during a renewal.

**Cause.** `renewed-identity.pem` was the last resort of every start, and a revoked certificate counted as a damaged one. A renewal recorded whichever certificate was configured when it *ended*.

**Fix.** A renewal belongs to the certificate from which it descends. The reloader owns the trial, and ends it when the files change. The renewed identity stands in for damaged files only if their key, their name
or the saved certificate shows the same vehicle. An intact certificate with another name applies even if it is revoked or expired. A change of name closes the open connections, which would otherwise stay the former vehicle's. `renewal.key` names its certificate, and goes with it.

**Rejected.** Deleting the renewed key when the files change: an operator who copies a wrong file and then the right one back would leave the vehicle with a certificate that may have expired.

**Cost.** A new name resets every connection, and behind a connector also those that open in the few round trips before the new name has a session. A vehicle that is given another vehicle's invalid certificate goes off the air, where it used to keep its name.

**Tests.** `identity/renaming.rs`.
