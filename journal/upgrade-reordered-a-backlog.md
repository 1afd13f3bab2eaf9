# An upgrade in place reordered a backlog

**Found by** a reading of the fix that [orders a backlog](order-of-a-backlog.md), by a model.

**How it showed.** A connector was upgraded while a vehicle delivered the messages of an outage. They paused for 5 s, and could reach the service in another order.

**Cause.** The next program knew no chain of tickets, so each later message waited for predecessors that were long delivered. Inherited streams without a connection had lost their tickets.

**Fix.** The state has each vehicle's chains, and the ticket of each stream without a connection. Those that had already passed the gate are numbered again, just below the chain's next index, so they wait
for each other and for no stream that has ended.

**Cost.** A few bytes of state for each chain and waiting stream. An upgrade from release 0.5 has no chains to pass.

**Tests.** `a_backlog_continues_in_order_through_upgrades_of_its_connector`, `a_restored_gate_passes_the_remaining_streams_in_order_without_a_timeout`.
