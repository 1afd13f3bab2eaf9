# An ICMP error ended a live connector

Reproduced by an independent check of suspected bugs, by a model. A `reject` rule of 1.5 s on the connector's port reset 6 of 6 connections.

**Cause.** One ICMP port unreachable, which is not authenticated, counted as proof that the process had ended.

**Fix.** After the error, the gateway waits 0.5 s for an authenticated packet. If one arrives, it ignores ICMP errors until the link works again.
An idle connector sends nothing by itself, so it now sends a heartbeat every 100 ms. Once one is unacknowledged, it probes the link for 2 s, which covers the gateway's check.

**Tried.** Waiting for the heartbeat itself reset 6 of 6 again: a failed link carries only probes. Ignoring ICMP altogether would delay the reset after a crash from 1 s to 20 s.

**Cost.** After a crash without a restart, the vehicle's reset comes 0.5 s later. Ten small packets a second, and their acknowledgments, for each gateway.

**What remains.** A filter that sends the errors and also drops everything from the connector gives the gateway exactly the packets of a crash, so no rule can keep both
the fast reset and those streams. A released connector sends no heartbeats.

**Test.** `icmp_errors_for_a_live_connector_reset_no_stream`.

An independent check, by a model, agrees with the remainder, and saw no reset under a `reject` rule of 0.3 to 12 s (with a released connector, from 1.5 s on).
It found one more cost: a crash during such a rule resets the vehicle after 20 s, as with a silent host.

## Later changes

**The 0.5 s are gone.** The evidence is 0.5 s of silence, so that time now runs from the connector's last packet, not from the ICMP error. In five crashes on a 60 ms
link, the vehicle's reset took 0.74 to 1.23 s, against 1.06 to 1.53 s before and 0.65 to 1.08 s on commit 6fe6360.

**A filter in front of one gateway** reset every stream without hedging, although the standby gateway reached the connector. A stream now asks the other gateway
before it believes the report, for at most 300 ms and two round trips. After a real crash, that costs it one attachment and one round trip.
Test: `a_report_of_the_acceptors_end_fails_a_stream_unless_the_standby_reaches_it`.

A filter in front of both gateways still looks like a crash. A TCP connection to the connector could tell them apart, since only a crash ends it with a FIN. It was
not built: it needs a further open port without authentication.

A second check, by a model, agrees by reasoning. During such a filter no packet of the connector arrives, so a reset within a second of a crash and
survival of 3 s exclude each other. A TCP connection would not settle it either, since a filter can reject that with a reset.
