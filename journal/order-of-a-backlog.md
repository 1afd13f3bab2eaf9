# A backlog reached its service in another order

**Found by** the project's own check `order_of_refused_messages`, which failed in 6 of 6 runs.

**Cause.** The agent opened the streams in order, but their requests passed each other, and the node made its handshakes concurrently. [A flag that made those sequential](messages-at-a-stop.md) had failed alone, in 9 of 18 runs.

**Fix.** Each stream of a backlog has a ticket: a random chain and an index. The node lets a stream join the service's queue only after its predecessor, and then connects the vehicle's streams one at a time.
A refusal also refuses the rest of its chain, and the timeout of a hung service fails all of its waiters together. A later message could otherwise pass one that the agent sends again.

| Option | Result |
| --- | --- |
| One message for each round trip to the node | Not built: 2,000 messages would take 22 minutes on satellite |
| A ticket for every connection | Not built. One lost packet would delay every later connection, a feed's too |
| Sequential handshakes whatever the wait | Not built. A service 20 ms from its node would take 25 messages a second, and a faster sender would lose messages at their deadline |

**Cost.** A node gives up the order for a stream whose predecessor has not arrived within 5 s, and for a backlog that has waited 1.5 s for a service that accepts. Nodes of release 0.5 ignore the ticket. An upgrade in place [passes the chains on](upgrade-reordered-a-backlog.md).
An open client of a hung service can be reset before it has waited 10 s itself.

**Tests.** `order_of_refused_messages`, `new_messages_beside_refused_ones`, `the_messages_of_an_outage_arrive_in_order_although_a_reload_divides_them`, `streams_pass_in_order_until_the_first_refusal`.
