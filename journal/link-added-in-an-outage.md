# A link that was added in an outage never left a dead gateway

**Found by** an independent check of the transport, by a model.

**How it showed.** The only modem and the primary gateway failed, and a reload added a link that reached the standby. Direct connections hung for 356 s.

**Cause.** The monitor of a silent gateway compared only the interfaces that existed at its start.

**Fix.** It follows the list of interfaces. The verdict takes 2.4 s, as with a link that was configured from the start.

**Cost.** None.

**Test.** `an_interface_that_is_added_in_an_outage_shows_that_the_gateway_has_failed`.
