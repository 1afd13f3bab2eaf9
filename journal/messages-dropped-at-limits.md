# Limits dropped messages that no service had seen

**Found by** two independent checks, by models.

**How it showed.** After an outage, over 3,100 of 12,000 messages were dropped at the node's 8,192 sockets. A connector without descriptors dropped 20 of 20. A forward with 2,048 kept messages lost 33 of 4,400 when clients reused their ports.

**Cause.** The code for a limit was missing from the list of retried refusals, and all streams opened at once. A forward that did not accept could not see a port's reuse, and took its reset for an abort.

**Fix.** Every refusal proves a stream unseen, except the three that can follow a byte. Messages open within a [window](connection-record.md). Memory no longer stops a listener, and while its share of descriptors does,
a reset that a SYN may have caused counts as a close. The agent's own limit had the same mistake: it closed a client without looking, so it now probes that client first.

**Cost.** While a forward does not accept, a half-closed request that is aborted just after a keepalive probe is delivered.

**Tests.** `messages_outlast_a_nodes_limit`, `messages_outlast_the_agents_limit`, `the_largest_backlog_has_bounded_memory_and_returns_it`, `a_message_outlasts_the_reuse_of_its_port_while_its_forward_does_not_accept`.
