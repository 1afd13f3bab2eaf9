# A withheld FIN kept a serial service's feeds 1.2 s old

**Found by** an independent check of the [fix for half-closing services](healthy-with-a-half-closing-service.md), by a model. 30 vehicles sent two messages a second, one connection each,
to a service that reads one connection at a time to its end. After one stall of 0.5 s, the median age rose from 17 ms to 1.2 s and stayed there. The status showed under 60 ms.

**Cause.** After a connection without a visible read, the relay withheld the next FIN until it saw one, polling at a quarter of the elapsed time. The service blocked on that FIN, so its accept queue grew, and the poll intervals with it.

**Fix.** The FIN waits only if the service has already half-closed without reading. A connection in the accept queue never has.

**Cost.** A service that half-closes unread after the client's FIN is missed again, because the kernel shows no queue after both FINs. The earlier test is now
`known_issue_a_feed_is_late_while_its_service_half_closes_unread_after_the_client`. Under its old name, its client waits for the service's FIN.

**Test.** `a_service_that_has_not_half_closed_gets_each_fin_before_its_first_read`.

**Still open** from the same check: two healthy feeds that are reported `late`, in `readiness_after_one_reconnect` and `status_of_timely_udp_bursts`.
