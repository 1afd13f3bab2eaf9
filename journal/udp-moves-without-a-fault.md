# UDP flows left an address that was healthy

**Found by** two independent checks of the UDP relays, by models. All of this came with [the shared evidence](udp-refusal-evidence-per-socket.md), and was never released.

## Silence

To leave an address that drops datagrams silently, a flow expected replies after eight exchanges, and moved after 3 s without one. Flows without any reply followed it.
Three unanswered first datagrams also sent new flows to the next address. Without any fault:

- A flow that turned one-way after ten exchanges moved, and took three other vehicles' one-way flows along.
- A flow that alternated between queries and samples moved in 5 of 5 rounds.
- A flow followed a changed name, although the old instance still answered another flow.
- In earlier versions of the rule, a gateway's pause of 4 s moved a flow, and new one-way flows moved once the next address answered a query.

**Cause.** UDP owes no reply. Answered datagrams followed by unanswered ones are a client whose server has failed, or a camera after its handshake, and nothing on
the wire tells them apart. A threshold only moves that boundary.

**Fix.** Silence is no evidence: only an ICMP error or a failed ARP moves a flow. The check judged the rule worse than the bug, since a move needs no fault and takes a flow from the instance that has its session.
Silence does not steer new flows either. Three one-way flows would send a client's next socket to another instance than its first, or to an address that really is silent.

**Also considered.** A probe of the other address would lose or duplicate a datagram. Returning when the next address is silent too would send a client back to its failed server before it repeats its handshake.
A setting that declares that a service always replies would be sound, and was not built.

**Cost.** As in the last release, open and new flows stay on an address that drops silently, and open ones do so even after [its name has changed](udp-flow-after-a-changed-name.md).

**Tests.** `a_one_way_flow_stays_after_a_handshake_of_ten_exchanges` and `one_way_flows_change_the_address_of_neither_open_nor_new_flows`.
`requests_leave_an_address_that_falls_silent` is `#[should_panic]`, and shows the open bug.

## Lost IPv6 fragments

One lost fragment moved every flow, and 5% loss restarted five flows 39 times in 15 s. With `IPV6_RECVERR`, "fragment reassembly time exceeded" reads as EHOSTUNREACH; IPv4 ignores that message.

**Fix.** Errors are read from the error queue, which has the ICMP type and code.

**Test.** `lost_ipv6_fragments_do_not_restart_a_flow`.

[Probes of the host](udp-flow-on-a-silent-host.md) later gave evidence for some silent addresses.

## The setting was built

`reply_timeout_ms` declares that a service answers. Its timer starts at the third send without a reply from that address, to any flow. The default is unchanged, since the two cases above still have equal packets.
With 3,000 ms, 100 of the last 100 requests and 10 of 10 new sources were answered after a filter began to drop the datagrams for one of two addresses.

If every address is silent, flows would move at each timeout, and each move takes a source port for 120 s: 40 ports for each flow, which its vehicle then [owns](udp-port-ownership.md).
So no flow moves to an address that has timed out in the last 120 s and not replied since.

**Tests.** `udp_flow_on_silent_address`, `requests_leave_an_address_that_falls_silent`, `a_flow_does_not_alternate_between_two_silent_addresses`.
