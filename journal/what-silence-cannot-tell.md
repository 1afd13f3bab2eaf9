# What silence cannot tell

Each case below has two executions that give the deciding program the same inputs up to the time of its decision, and need opposite decisions. No rule is right in both, so a timeout only chooses which one suffers.
A model wrote these arguments. To refute one, name an input that differs between its two executions.

| Complaint | Execution A | Execution B | Who decides, and on which inputs |
| --- | --- | --- | --- |
| A connector's pause of over 1.5 s resets its feeds | The process stops for 3 s | It stops for an hour | The agent, at 2 s. In both, heartbeats have ended and the host's kernel still acknowledges on `liveness_port` |
| A silent connector holds other TCP for 20 to 68 s | Its host is cut off for 10 s | It is cut off for good | The agent, at any time before 10 s. No packet has come from that host in either |
| A filter that rejects UDP and blocks `liveness_port` resets feeds | The filter is in front of all gateways, and ends after 3 s | The process has crashed, and a firewall blocks `liveness_port` | The agent, within promise 3's bound. Each gateway has silence, ICMP port unreachable, and no TCP connection |
| A vehicle that crashes and stays off is noticed after 5 to 14 minutes | It has lost power | It is without coverage for 5 minutes | The gateway. It gets no packet in either. A NAT sends the same ICMP error for a dead program and an [expired mapping](crash-detection.md#vehicle-crash) |
| An agent without coverage loses its connections when another starts with its certificate | Two agents run | The first has crashed, and restarts in a container without lasting state | The gateway, within 7 s. It sees one certificate, a new secret and [silent connections](streams-of-a-shared-certificate.md) in both |
| A UDP flow stays on a silent address | The service is hung, and its host answers TCP | The service is healthy, and never replies | The node. It gets no datagram in either, and [no probe is harmless](udp-flow-on-a-silent-host.md) |

## Why the present choice

- **Connectors.** The connector owns the service's socket, so a connection cannot continue elsewhere without a reset. A feed gains more from a new connection than it loses, so it leaves after `failover_timeout_ms`.
  Another class loses its transfer at a reset and has no deadline, so it waits. The one pause whose end is known, that of an upgrade in place, is [announced](upgrade-with-many-connections.md).
- **Vehicles.** Promise 3 requires that an outage closes nothing, and promise 2 that a restart is noticed.
- **UDP.** `reply_timeout_ms` is the missing input: it says that the service replies.

## A cut of three gateways is no such case

The vehicle asks three gateways for its last check, and a fault that cuts off just those was listed as a needless reset. It does not reproduce: the endpoint replaces a standby that relays nothing, and so tries further gateways during the timeout.
With a second connector that all gateways reach, and a filter of 10 s:

| Gateways | Cut off | Feeds reset |
| --- | --- | --- |
| 4 | 3 | 0 of 6, and 0 of 6 with release 0.5 |
| 8 | 4, 6 or 7 | 0 of 13 |
| 8 | 8, as a control | 1 of 1 |
| 16 | 8 or 15 | 0 of 5 |

The search is still finite, so a large cluster in which only one gateway hears the connector can fail over. `cut_of_three_gateways` is the regression check.

## Independent check

A model that wrote none of this found one gap. The argument on a vehicle that stays off holds for a power loss, and forces 5 minutes, not 14. An agent that is killed on a live host with coverage could be noticed,
through a TCP connection that its kernel closes or a notice from its supervisor. That case, which `crash_without_return` shows, is open and not impossible.
