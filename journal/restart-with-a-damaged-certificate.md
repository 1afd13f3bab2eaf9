# A restart with a damaged certificate file

**Found by** the project's own list of known issues.

**How it showed.** A gateway refused a damaged certificate file and kept running. At its next restart it exited, and served no vehicle.

**Cause.** The working certificate was only in memory.

**Fix.** A process saves its certificate and its authorities in its state directory. At a start, each stands in for a file that exists and cannot be used, which includes a certificate of another key.
The log and `trenza check` still report the file. A missing file stays an error, since it may be a wrong path or a deliberate removal.

**Limit.** The private key is not copied. It may be on a tmpfs or an encrypted credential store on purpose, state directories get into backups and disk images, and destroying the key must destroy the identity.
A process whose key was overwritten therefore needs a matching certificate at its next start.

**Cost.** Two small files, written at the first start and after each change.

**Test.** `a_process_restarts_with_its_saved_certificates_if_their_files_are_unusable`.
