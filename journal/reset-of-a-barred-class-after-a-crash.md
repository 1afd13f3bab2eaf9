# The reset through the standby missed the classes that the only link bars

**Found by** an independent check of the core, by a model. Only a link with `classes = ["realtime"]` worked, the gateway crashed, and the agent got SIGTERM.
Its `standard` and `bulk` connections stayed open at the service.

**Cause.** A gateway resets the attachments of an agent that closes its connection to stop, but the standby gateway had none. The [attachment for the reset](reset-after-gateway-crash.md)
had the stream's class, so it never left the vehicle.

**Fix.** While it stops, the agent checks every 50 ms which class its connections can send. If that is another than its own, each reset stream replaces its unanswered attachments
by ones of that class. They carry the request, ATTACH and RESET, and no application data. With the programs, at RTTs of 70 and 650 ms, none of three connections stays open, against two before.

**Not chosen.** Always using `realtime` fails on a link that bars that class. Changing the class of every reset, not only at a stop, would spend the metered link on each aborted
connection, and again on each retry, since the connector's answer stays barred. With that design (commit c2903cb), 50 aborted connections cost 100 kB in the next 21 s, against 5.6 kB when idle.

**Cost.** One attachment for each stream and gateway on the restricted link, once.

**Tests.** `an_agent_that_stops_after_its_gateways_crash_resets_a_barred_class`, `a_reset_reaches_the_standby_gateway_over_a_link_that_bars_its_class`, `aborts_of_a_barred_class`.
