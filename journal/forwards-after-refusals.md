# A forward that gateways had refused failed over late, or never returned

**Found by** independent checks of the core, by models, with the programs. A forward leaves a gateway that has no connector, and each restart of a connector causes that.

| Bug | Cause | Fix | Before | Test, which failed without the fix |
| --- | --- | --- | --- | --- |
| After a long outage of the connector, a forward stayed on a gateway that was still cut off | The backoff between moves had reached 10 s | The previous connection stays until the next move is due. If only its gateway announces a connector, the move is due at once | Up to 10 s | `failover_after_connector_outage` |
| On the standby's gateway, a feed had no hedge | Both routes led to one gateway | While it has a session, the client dials another gateway for its second route | 2.9 s at a crash | `crash_of_the_standbys_gateway` |
| A forward never returned to its first gateway | Its one attempt had failed or reached the same gateway, and rebalancing skips a connection that avoids gateways | The attempt repeats every 10 s, and a connection to the same gateway replaces the avoiding one | For good | `return_to_a_restarted_gateway` |
| A stream on the vehicle's second connector ignored a [silence notice](backlog-hides-a-lost-connector.md) | The standby gave the probe to the first connector | The probe has an attachment's prefix, which names the instance | 4.5 s | `a_stream_on_the_second_connector_leaves_a_gateway_that_has_lost_it` |

All four now meet their bounds. Only the vehicle changes, and no message does.

**Not chosen.** A shorter backoff multiplies the fleet's handshakes for the whole outage. Resetting it at an announcement would do so while a connector crashes repeatedly.
Returning to the previous connection would save a handshake, but refusals are matched by increasing connection IDs.

**Cost.** A forward has a second connection during a connector's outage, and while it is on the standby's gateway. At a connector's return, up to half of the pending moves happen within a second.

**Open.** If the previous gateway is cut off too, the backoff still applies: `failover_after_connector_outage_and_two_losses`. Following every gateway would take a connection to each.

`idle_stream_after_two_losses_of_connector` was not attempted. Its fix needs a probe through a third gateway whenever the standby's is unanswered, so each pause of a connector would make every forward dial.
