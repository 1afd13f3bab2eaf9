# The tunnel was `up`, and its feed `healthy`, without evidence

**Found by** an independent trial of the manual and a check of the tunnel, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A feed whose service was dead was `healthy` at age 0 | The age ended at the connector's confirmation | The agent reads the `realtime` flows' own resets, ICMP errors, windows and acknowledgments. It sends nothing | `a_feed_whose_service_is_silent_or_refuses_is_late`, `tests/flows/feeds.rs` |
| An idle tunnel was `up` after 70 s without a link, and refused nothing | Only an unconfirmed packet started the 15 s | So does the lack of a working link, for each class | `an_idle_tunnel_without_a_link_is_down_and_blames_no_connector` |
| Without coverage, the status blamed the gateways' `[tunnel]` | It had one text | It names connectors only if a gateway answers | The same |
| The backend's connections hung in an outage | Only the agent refused | The connector refuses once a packet is unconfirmed for 15 s | `both_ends_refuse_new_connections_after_15_s_without_a_link` |

The time to an acknowledgment counts only once it passes the bound while the tunnel itself is not late. Counting it always would add a delayed ACK to every feed's age, and blame the service after each outage.

An independent check found two faults in the first version. One datagram that expired in an outage made the connector refuse for good, so it now refuses only while a packet still awaits its confirmation.
A closed socket's retransmissions kept a feed `late` for minutes beside its working successor, which now ends that fault.

**Cost.** A hung connection goes unnoticed once the same device reaches the service on another. The connector refuses nothing for an agent of release 0.5. A reset after a request without a response makes the feed `late` for up to 15 s, as with a forward. A connector learns of an idle vehicle's outage only 15 s after its first packet.
