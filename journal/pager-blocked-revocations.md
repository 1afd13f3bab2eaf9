# A pager blocked revocations

**Found by** an independent check of the identity tools, by a model.

**How it showed.** `trenza cert list | less` with 1,000 vehicles stopped `revoke`, enrolments and the gateways' polls.

**Cause.** Every command printed under the directory's exclusive lock, and every poll needed that lock.

**Fix.** Commands print after they have released it. `cert list`, handshakes and polls take none, since each file is replaced atomically.

**Cost.** A list that is read during a command may show half of its effect.

**Test.** `a_pager_delays_no_revocation`, `a_command_that_holds_the_lock_delays_no_distribution`.
