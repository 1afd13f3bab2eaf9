# New connections waited 2 s after a connector's return

**Found by** an independent check of the core, by a model, in a recorded run under load.

**Cause.** The agent repeats a refused session request with a backoff of up to 2 s. That added to the gateway's redial delay of up to 1 s.

**Fix.** A gateway that has refused a session for lack of a connector announces the next one with an empty unidirectional stream, as after a reload.
A shorter backoff would multiply the requests on metered links for the whole outage.

The time from the connector's start to a new connection's first byte, in 15 restarts each, with the programs, two gateways and an RTT of 60 ms:

| | Median, s | Worst, s |
| --- | --- | --- |
| Before | 1.03 | 2.13 |
| After | 0.60 | 0.93 |
| After, with an agent of commit 6fe6360, which ignores the stream | 0.90 | 1.94 |

**Cost.** One task for each refused forward during the outage. A gateway's forwards then ask at the same time.

**Test.** `a_gateway_announces_the_connector_for_which_it_has_refused_a_session`.
