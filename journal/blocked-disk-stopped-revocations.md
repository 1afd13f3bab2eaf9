# A disk that blocked stopped a gateway's revocations

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With a hung state directory, a gateway served a revoked vehicle for as long as the check lasted, and was ready. Release 0.4 refused it in 2 s.

**Cause.** Every reload read `renewed-identity.pem`, under the lock that applies lists. A hung `[tls]` directory had the same effect on lists from the certificate server.

**Fix.** The renewed identity is read once, at the start. The other files are read under a lock of their own; while that read lasts, received lists and expiries apply every 400 ms.

**Cost.** A change that another program makes to `renewed-identity.pem` needs a restart.

**Test.** `a_disk_that_blocks_delays_no_revocation`.
