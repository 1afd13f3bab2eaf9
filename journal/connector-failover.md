# Failover between connectors

## Problem

Half of eight gateways and one of two connectors fell silent together. Half of the feeds then stopped for 22 s beside a healthy connector, since a stream
gave up only after 5 s of idle timeout and 15 s of refusals. Two older faults had the same root, that nobody compared what the gateways know:

- A filter that rejects packets to a connector and drops its answers reset every stream.
- The search that was added against that delayed the reset after a real crash from 0.8 to 2.3 s with eight gateways, and from 1.9 to 7.4 s on satellite.

## Decisions

**Gateways measure, and the agent decides.** A gateway counts a connector's silence in ticks of 50 ms, each worth at most 100 ms, so its own pause is no silence. It pushes each change on a control stream.
A timer in the agent would count the vehicle's outage, and a verdict of one gateway would reset streams that another can carry.

**A gateway is unreachable by comparison, not by a timer.** It is left out once others have answered three consecutive queries, 120 ms apart, that followed its own. That needs no RTT estimate.
A round trip that is much longer than the previous one has spanned an outage, and starts the count again. Designs that were dropped on paper:

| Design | Fault |
| --- | --- |
| Ignore gateways whose connection is stalled | After an outage one connection recovers first, and its report would decide alone |
| A deadline of the RTT plus a margin, restarted after a gap | Behind a full modem every answer is a gap, so there is never a verdict |
| Push the states of all connectors | Each hiccup of one connector would cost the whole fleet a packet |
| Dial every gateway | 62 handshakes for each vehicle, just when a site is lost |

**Three gateways are asked.** The third is dialed 300 ms before the timeout ends, so a pause of 1.5 s costs a few queries and no handshake. A fault that cuts off exactly those three, and not a fourth, fails over needlessly.
Once a gateway has heard the connector during the fault, it gets 2 s for each answer, and its departure starts a search of up to eight others.

**A TCP connection tells a crash from a filter.** Their UDP and ICMP packets are identical, so a reset within a second and survival of a 3 s filter exclude each other without a further signal.
An earlier entry rejected TCP because a filter can send a reset. That was wrong: a filter sends no FIN, and an idle connection gives it nothing to reject. The FIN counts only together with
silence and a closed port, so an upgrade in place, which closes the socket and keeps the port, needs no special case. Where a firewall blocks the port, ICMP errors decide, once up to eight further gateways have them too. With only three asked, a filter that spared one of eight gateways reset the stream in 3 of 4 positions of that gateway, and now does in none.

| Not built | Reason |
| --- | --- |
| A second process that sends a close when the connector dies | It dies with the connector's container, and would have to hold the UDP port against a restart |
| A second UDP port as a witness | A filter for the whole host rejects both |
| The same port number as `listen` | `metrics_listen` or another program may have it |

With proof from the gateway, the library believes `CODE_PEER_GONE` at once again, and its search of further gateways is gone.

## Results

The longest gap among 20 vehicles, with and without named sites, on three cores of a busy machine. The feed's client reconnects after 0.2 s, and the resolution is 0.1 s.

| Version | Timeout | Feed, s | Video, s |
| --- | --- | --- | --- |
| Before | | 22 | 22 |
| First | 2,000 | 2.4 to 3.3 | 2.2 to 3.3 |
| Round trips outlast their gateway | 2,000 | 2.3 to 2.4 | 2.1 to 2.3 |
| The same | 600 | 1.1 to 1.2 | 0.8 to 0.9 |
| Queries every 120 ms instead of 150, and no fourth round trip | 600 | 0.9 to 1.0, and 2.4 for one vehicle in half of the runs with sites | 0.7 to 0.9, and the same 2.4 |
| The session request stays on a replaced standby; six runs with sites | 600 | 0.9 to 1.0 | 0.8 to 0.9 |

| Reset after SIGKILL of the only connector, one run each | c840116 | With the search | Now |
| --- | --- | --- | --- |
| Eight gateways, a modem | 0.8 s | 2.3 s | 0.39 s |
| Satellite | 1.9 s | 7.4 s | 1.24 s |

The first two columns are from an independent check with its own set-up.

## What went wrong

- The property test's first seed found that starting the last check also restarted the check for new connections, which then came 0.5 s late at an RTT of 500 ms.
- With a timeout of 600 ms, one feed of 20 was reset on time and still stopped for 2.3 s: its new stream waited on the dead primary. The agent now reports that gateway as silent to the new session.
- Cancelling the relay's task at the verdict would have discarded a response that had arrived whole. The verdict fails the stream instead, and the relay decides as after any failure.
- A silent connector makes the endpoint replace its standby every 400 ms or so. Each replacement first discarded the count of round trips, and later the pending session request, which then waited 2.3 s on the dead primary.
  A first remedy, to repeat the request once the primary is stalled, did not help: beside a satellite link, a connection is stalled only after seconds. The request now stays on the replaced standby until it is answered.
- 2,000 seeds passed, and seed 5,891 left out the only gateway that heard the connector, because an outage had used up two of its three round trips. 100,000 pass with the restart of the count.
- Independent checks, by models, found resets during a partition: when the gateway that heard the connector drained, was replaced or paused, the others' earlier reports decided at once.
- Random faults found four more, three of them in 8 runs. The gateway that heard the connector left the inquiry when the primary or the standby changed, or was outpaced in 0.4 s when a new standby reported an old fault. A replaced gateway now stays until it reports the fault or is outpaced,
  and one that has not reported a fault of the whole timeout gets 2 s. Refusing a verdict while the peer confirms bytes was not built, because it would not protect an idle stream. Searching after every old fault would add 2 s to the loss of an unnamed site.
