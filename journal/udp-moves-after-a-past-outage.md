# Host probes moved UDP flows without need

**Found by** an independent check of clients and connectors, by a model. A flow changed its host and source port after an outage of one host, or of the gateway's own network.

[The probes](udp-flow-on-a-silent-host.md) recorded a silent host as an ICMP error, and did not probe a host again once it had accepted.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A flow that was idle through its host's outage moved at its next datagram, however much later | Only a send or a reply ends an error | Silence is a state of its own, which each round of probes replaces |
| An outage of all hosts moved flows to the one with a TCP server | That host counted as answering without a probe | It is probed in the two rounds that decide another host's verdict |
| A short restart of the live instance moved flows to the silent host, or restarted them | An error expires after 250 ms, and each round extended the time in which all had refused | No flow moves to a silent host. New flows use it only after the others have refused for 3 s |

**Cost.** A TCP server on the service's port sees up to two aborted connections each time another host stops answering. A flow that sends within 2 s after its silent host's return can still move.

**Tests.** The two of `socket_addresses::host_outages` with `stays`, and `a_silent_host_gets_flows_only_after_the_other_has_refused_for_3_s`.
