# A restart of one agent reset the connections of another with its name

**Found by** an independent check of the fixes to credentials, by a model. The last release did not have it.

**Symptom.** Two agents had one name and a certificate each. When one restarted while the other had no coverage, the other's feed was reset.

**Cause.** The [check after a renewal](crash-after-a-renewal.md) took every other certificate with the name for a predecessor.

**Fix.** A gateway remembers each certificate until it expires, with those that its first process used before it. A new process checks only the connections with those. If a certificate is new to the gateway and its process
has no other connection, the files may have been renewed while the agent was down, so the connections with earlier certificates are checked, once.

**Cost.** That one check can still end a live agent's connections in an outage. The connections of a crashed agent that restarts with an earlier certificate last until the idle timeout.
A gateway keeps about 1 kB for each certificate.

**Tests.** `a_second_agent_with_the_name_and_its_own_certificate_resets_nothing_in_an_outage`, `a_restart_after_a_renewal_resets_the_connections_that_kept_the_old_certificate`.

## The state directory decides

An independent check, by a model, met the second of those costs: after an earlier certificate was restored, the crashed process's connections stayed open. Both come from guessing the host from the certificates' order.

**Fix.** A client's instance number now has a 16-bit prefix, 16 bits derived from its `endpoint-secret`, and 30 random bits that count. If both processes have the prefix, the gateway checks the connections with the same name and the same tag, and no others
except those of a certificate that one process has held together with the new one. Clients without a state directory, and those of commit 6fe6360, keep the earlier rule. No frame changed.

**Cost.** A crashed agent that returns with both a new certificate and a new state directory looks like a second agent, so its old connections last until the idle timeout, as at 6fe6360.
Two agents with one name and a cloned state directory look like one that restarts.

**Tests.** `a_restart_with_an_earlier_certificate_resets_the_crashed_agents_connections`, `the_first_start_of_a_second_agent_with_the_name_resets_nothing_in_an_outage`.
