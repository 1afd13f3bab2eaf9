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

## Withdrawn: the error ends a connector only if another can take over

A fast reset helps a feed only if its next connection has somewhere to go. Without another connector, delivery resumes when the connector is back, and the new instance ID then
resets the old streams anyway. So the error now only stops new sessions, and the streams end through their own rule: no gateway has reached the connector for 15 s.

Two gateways on loopback, SIGKILL of the connector, three runs each; seconds from the crash:

| Case | Reset, before | Reset, now | New connection, before | Now |
| --- | --- | --- | --- | --- |
| Restart after 1 s | 0.5 to 0.9 | 1.2 to 1.3 | 1.2 to 1.3 | 1.2 to 1.3 |
| Restart after 9 s | 0.6 | 9.6 to 9.9 | 9.2 to 9.3 | 9.6 to 9.9 |
| Restart after 30 s | Not run | 20.6 | Not run | 30.5 to 30.6 |
| A second connector | 0.6 to 1.1 | 0.6 to 0.9 | Not measured | Not measured |

| Tried | Result |
| --- | --- |
| Ending the instance once its connection has timed out, after 5 s | The reset came after 5.8 to 7.1 s, and a filter of 3 s was survived. But idle streams were reset in 1 of 3 runs of a 10 s filter, although a third gateway reached the connector |
| Ignoring the error until the timeout | New connections would join the dead process's session for 5 s, and lose their messages. Found by reasoning; `message_during_connector_outage` covers it |
| Never ending an instance on an error | Not built: a feed would stop for 20 s beside a healthy connector |

## The agent asks every gateway

That rule rested on a wrong guess: a fast reset helps without another connector too. Until the reset, the agent acknowledges a feed's samples into a dead stream, whereas a new connection holds them for the next process.
With a connector that was back after 10 s, a monitor lost 107 of 200 samples, against 7 before.

So the gateway again reports the end at once, and the agent decides. After the reports of its two gateways it dials the further ones, for at most 1 s and five round trips, since each moment of that search loses samples after a real crash.

In one run each, on a 40 ms link and two busy cores, that monitor lost 11, 14 and 23 samples with 2, 3 and 6 gateways. In virtual time the search reaches the last of five gateways.

**What remains.** A filter in front of every gateway that the search reaches gives the packets of a crash, and resets the streams: `connector_behind_rejecting_filter`.

**Tests.** `feed_through_crash_of_only_connector`, `rejecting_filter_before_two_gateways`, `rejecting_filter_beside_another_connector`, and in virtual time `gateway_faults::peer_end`.
