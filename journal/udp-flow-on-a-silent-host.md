# UDP flows stayed on a host that had failed silently

**Found by** an independent check of suspected bugs, by a model. With every packet to one of two addresses dropped, no request was answered in 30 s.

**Cause.** Only an ICMP error moved a flow. [Missing replies](udp-moves-without-a-fault.md) are no evidence.

**Fix.** The host's kernel is asked instead of the service, by a TCP SYN to the service's port. An address counts like one with ICMP errors once it has refused a probe,
and then has left three unanswered and sent no reply, while another address answered. A firewall that always drops the probes, or a fault of the gateway's own network, thus moves nothing.

| Considered | Result |
| --- | --- |
| ICMP echo | It needs `CAP_NET_RAW` or `ping_group_range` |
| UDP to a closed port | No port is known to be closed, and the errors share a rate limit with those that the flows need |

**Cost.** One SYN a second for each address of a name that has several, while it has flows. A TCP server on that port sees one aborted connection.
A new filter that drops only TCP to one address moves its one-way flows once.

**Not covered.** A host that never refuses the probes, and a fault of UDP alone. `udp_flow_on_silent_address` now shows the latter, and its former trigger is its control.

**Tests.** `open_and_new_flows_leave_an_address_only_once_its_host_is_silent`, and the unit test of `relay::dialer::host_probes`.

An independent check, by a model, read that change: the assertion and its 30 s are the same, and the former trigger now has to pass. The former control, an ICMP error, is no longer in this test.

## Why an open flow cannot notice a fault of UDP alone by itself

`requests_leave_an_address_that_falls_silent` and `a_one_way_flow_stays_after_a_handshake_of_ten_exchanges` give the gateway equal inputs until it moves, and require opposite results. Without a setting, only a further packet could separate them:

| Probe | Result |
| --- | --- |
| A copy of a datagram, to the other address | A healthy service gets it twice |
| An empty or invented datagram | The service gets a datagram that no vehicle has sent, and owes it no reply |
| TCP, ICMP, or UDP to another port | The last would notice the test's filter, but none notices a filter of the service's port, or a hung service |

An independent check, by a model, points out that this covers only an open flow of a service about which the gateway knows nothing. None of the remaining options is built:

| Option | Result |
| --- | --- |
| A setting that says that the service always replies, or that holds a probe payload | It fixes the case for each service that has the setting, but cannot be the default |
| New flows are spread over the addresses | Some would escape the fault. But a name's second address may be a standby or behind a filter, and one-way flows that work today would then be lost with no fault and no error |
| A new flow takes another address once earlier flows have had no reply | Healthy one-way flows give the same evidence, with the same loss |
| The same, but only an address that has replied lately | Safe, but all flows use the best address, so no other has replied |
