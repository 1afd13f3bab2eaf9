# A stall's cause needs evidence against the others

**Found by** independent checks of the transport, of certificates and of the history, by models.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A feed behind a queue of 3 s was blamed on the connector, for 8 of 18 vehicles | One sample decided: the transport's oldest byte was much younger than the feed's. It also is just after a stream moves to another gateway | The links must have acknowledged everything promptly for 1.25 s and two RTTs | `a_stream_that_moves_behind_a_queue_is_never_late_in_the_backend` |
| With one modem dead and the other at 8 kbit/s or 70% loss, 7 of 30 stalls blamed a gateway | A weak link passes the standby's rare probes, and loses the packets of the route in use | The standby's answer must be later than the silent gateway's last packet, and on a link that is not weak. Link faults that last longer than the gateway's silence also explain it | `a_weak_last_link_is_blamed_on_no_gateway_or_connector` |
| A refused certificate was `no_link` | No connection means no path, and so no answering link | A refusal of the latest attempt is `connection` | `a_refused_certificate_is_a_fault_of_the_connection` |
| An outage was `agent_restart` if the agent died 2 s into it | A stall is stored after about 2.3 s | The links' failures are stored after about 1.2 s, and a listing reads them | `an_outage_is_the_cause_although_the_agent_dies_early_in_it` |
| A hung service was "`service`, then `connector`", in the table of faults | The notice of its delay outlasts its state by 2.5 s | The longer fault explains those samples | `a_longer_fault_explains_the_samples_that_it_imitates` |

**Where a stall's links come from.** A listing derives them from the links' events. Storing them in the stall would need a new field, and would miss earlier histories and the stalls that only a gateway saw.

**An option that was not built.** Storing each delay provisionally at 1.1 s would keep any cause through a crash. Near-stalls would then use the flash's write budget and the 2,000 entries for stalls.
A connector's or service's fault of under 2.3 s before a crash is therefore still recorded as `agent_restart`.

**Measured.** Six vehicles each lost one link six times, while the other had 8 kbit/s or 70% loss. Release 0.5 blamed a gateway for 3 of 26 stalls. The first fix blamed none of 61 on a gateway, and one on the connector,
probably because the stream moved twice a second, which kept the transport's age low. Prompt links now also need a route in use with no overdue answer and a short RTT.

**A wrong guess.** The weak-link test first showed `service`, and that was true: the test's service left a partial sample in its socket until the rest arrived. It now reads everything.

**Cost.** A gateway's or connector's fault in one stall with a longer one of the links is recorded with the links' cause alone. Its change of route is still an event.
