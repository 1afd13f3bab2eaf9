# The spool stopped without its control socket

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A restore of a running agent's state directory replaced `control.sock`. No file was uploaded from then on, with no warning and no failure in the metrics.

**Cause.** The spool reaches its own process through that path, and retried a failed connection for ever, at the debug level.

**Fix.** A daemon checks the socket's inode every second, and binds the path again. The spool itself [no longer uses the socket](full-state-disk-stopped-the-agent.md).

**Cost.** One `lstat` a second.

**Tests.** `a_replaced_control_socket_is_bound_again`, `the_spool_works_while_the_control_socket_is_unreachable`.

An independent check, by a model, found both at least as strict as what they replaced. The second demands the upload where its predecessor accepted a warning. The first would pass without the new socket now that the spool does not use it, but it also waits for `trenza status`.
