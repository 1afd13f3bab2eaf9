# Idleness or a backlog hid a gateway's loss of the connector

An independent check of the core, by a model, cut a gateway off from the connector while a transfer filled a link of 500 kbit/s. The stream stalled
for 5 to 7 s, against 1.6 s without the backlog. So did a message to an idle stream. No byte is lost.

**Cause.** A stream finds this fault by an unanswered request for a report. An idle one sends none. That request's deadline starts again with each byte that arrives, although a
download's bytes then come from the gateway's buffer, and it does not start while the request waits behind an upload. The stream therefore waited
for the gateway's own timeout of 5 s.

**Fix.** The gateway knows within a second that the connector is silent, and now tells each forward that has a session there. The agent asks for a session through its standby.
If the same process answers, and the notice still lasts 0.4 s later, the forward moves as after a refusal.

| Not built | Risk |
| --- | --- |
| Send regular requests on the attachment for reports, and suspect the primary when those are overdue | A queue or a higher class delays them too, and each false move sends the whole backlog again |
| The gateway aborts attachments, or refuses sessions, once its connection to the connector stalls | A busy or paused connector would make every forward dial and send its backlog again, which prolongs an overload |

The longest stall in seconds, with the programs, three gateways and a link of 500 kbit/s and 60 ms:

| Stream | Before | After |
| --- | --- | --- |
| Idle, with a message 0.7 s after the cut | 5.0 to 6.2 | 0.9 to 1.4 |
| An upload's backlog | 4.1 and 6.1 | 1.6 and 1.7 |
| A download's backlog | 6.1 | 0.2 and 0.3 |

One further run before the fix had no stall, and only its feed moved. No forward moved in 14 pauses of the connector and 14 cuts of all gateways, of 0.7 to 4 s.
The fix works with a connector of commit 6fe6360. Its agents and gateways behave as before.

**Cost.** A silence of the connector of over 0.5 s costs each forward one notice and one session request.

**Tests.** `an_idle_stream_leaves_a_gateway_that_has_lost_its_connector`, `an_upload_with_a_backlog_leaves_a_gateway_that_has_lost_its_connector`, `no_forward_moves_while_its_connector_is_paused`.

**Open.** If the standby has lost the connector too, that looks like a pause (`idle_stream_after_two_losses_of_connector`). A library's own gateway sends no notice
(`an_upload_with_a_backlog_leaves_a_gateway_that_has_lost_the_acceptor`).

**An independent check, by a model,** found that these tests assert no bound. `idle_stream_after_loss_of_connector` does, for a message 1 s after the cut, which waited 0.32 to 0.89 s in 20 runs.
A message at the time of the cut waits 1.34 to 1.74 s against 1.18 s (`idle_stream_at_loss_of_connector`, open). The two waits that rule out a pause take 0.9 s, and the notice, probe, handshake
and attachment about five round trips. Shorter waits were not tried, since a connector's pause could then move the fleet.
