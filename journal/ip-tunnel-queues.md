# The IP tunnel's streams and queues

## Problem

Packet tunnels show link loss to the inner TCP, which then uses 15 to 29% of two links at 3% loss. Resumable datagram streams repair that loss, so the sender
gets no signal at all, and fills every buffer between the vehicle and the connector. Those buffers are not ours to see: the QUIC stream takes 64 KiB or more, and a gateway 256 KiB.

Real-time figures are from a 32-vCPU AMD EPYC virtual machine with a load average of 30 to 170, on two links of 10 Mbit/s, 30 and 60 ms, with 3% loss.

## Where CoDel measures

| Option | Result |
| --- | --- |
| A queue in front of the stream | Not built. It fills only after those buffers, which hold 2.5 s at 1 Mbit/s |
| At the receiver, with the sender's timestamps | A prototype with one clock for both ends: an upload of 16.8 Mbit/s beside a feed. Separate clocks need a base delay, which a move to a satellite link or a suspend falsifies |
| **At the entry, on the time from a write to its confirmation** | 17.2 to 17.4 Mbit/s. It needs one clock, and a dropped packet uses no link. The agent sends its slowest link's RTT in each datagram's header |

The target, in virtual time on two links of 5 Mbit/s, with the uplink sender of `a_greedy_flow_fills_both_lossy_links_with_a_bounded_queue`:

| Target, ms | 40 | 80 | 120 | **220** (100 and two RTTs) | 400 | None |
| --- | --- | --- | --- | --- | --- | --- |
| Share of both links | 10% | 45% | 82% | **89%** | 89% | 89% |
| The sender's median RTT, ms | 46 | 94 | 148 | **256** | 448 | 2,382 |

Without the suspension in a stall's drain, a 2 s outage cost a flow at half the link's rate 2 of 1,500 datagrams; with it, none.

## How often it signals

A signal at the entry passes the queue, and so does its effect, so the first version waited three delays. With 200 uploads, one sender's RTT was still 6.7 s after 25 s.
One delay and two targets gave 0.6 s, and 18.1 instead of 17.7 Mbit/s.

That interval is about the sender's RTT, so a signal tended to hit the retransmission of the previous one: the slowest of 200 flows got 2 to 73 kbit/s, against a mean of 90.
Sparing retransmissions gave 68 to 74. The first version of that was wrong: the vehicle passes an idle stream on while the connector may still hold packets in it, the new flow's sequence numbers then
looked old, and over a tenth of 200 downloads escaped the signal, with RTTs of 9 s. The comparison is now within one flow, and the 90th percentile is 0.84 s.

## Streams

A stream for each flow costs a relayed attachment with a certificate chain, so short flows reuse idle streams: 2,000 DNS queries at 10 a second open at most 11.
Closing a stream after 30 idle seconds was wrong, because a vehicle that sends nothing does not notice its outage, and so discarded the connector's held segments. It now closes only after a confirmed probe.

## Changing connectors

| Finding | Change |
| --- | --- |
| The backend routed to a paused connector for 2 s, and the vehicle's feed resumed 2 s after the route had changed, at its sender's backed-off timeout | With several connectors, an unanswered segment is repeated once the tunnel holds nothing of its flow. Without that condition, a long queue would cause more repetitions |
| At a site's loss, backend senders stalled for up to 1.34 of promise 3's bound, because the vehicle's last ACK was lost with the connector | That ACK continues through the next one, and the grace period is a quarter of the probe's wait instead of 200 ms and an RTT. Together: 0.84 to 0.97 |
| Following the gateway's ranking at once reordered video datagrams at each move between sites | A better connector is used only while no flow exists |

## Cost

Segmented TCP packets cross whole with their partial checksums, so the tunnel itself neither segments, coalesces nor sums them, and a profile is flat. The payload still passes QUIC three times in the backend, against once for a direct forward.
One transfer on veth links, in Gbit/s for each core of the gateway and the connector together, up and down, with a development build:

| Between gateway and connector | Gbit/s | For each core |
| --- | --- | --- |
| **1,472-byte packets, a stream window of 256 KiB** | 0.71; 0.79 | 1.26; 1.34 |
| 8,972-byte packets | 0.76; 1.02 | 1.55; 1.69 |
| A window of 2 MiB | 1.68; 1.47 | 2.14; 1.76 |
| Both | 1.68; 1.77 | 2.25; 2.07 |
| A direct forward, up | 2.42 | 6.15 |

None reaches the goal of 3.8. The larger window would let each stream of a slow vehicle hold 2 MiB in a gateway, and larger packets help only networks that pass them, so both stay as they are.

## A stall at the start that was the load generator's

With 240 vehicles of `site_loss` in the tunnel, flows read nothing for the first 17 to 24 s, although 12 vehicles passed. The agents inside the generator created their devices and routes on its threads,
and each of those calls waits for the kernel's one routing lock. With only the commands and status flows, and no fault, one run each on four busy cores:

| The agents start | The generator's worst lag, ms | Violations of the bound |
| --- | --- | --- |
| On the generator's threads | 1,890 | 1,748 |
| **On blocking threads** | 86 | 0 |

The second run also had a later build of the programs, and starting all 240 took it 14 s.

## Where the time goes at a site's crash

In `site_faults.toml`, the connector is overdue after 0.29 to 0.31 s, and the vehicle changes after 0.57 to 0.65 s, since its probe must also find another gateway. The first read follows at up to 0.95 s,
or 1.13 s on an overloaded host, against a bound of 1.09. Only each flow's last segment was repeated then, so TCP first had to repair the others. Now [every unconfirmed `realtime` segment](tunnel-segment-copies.md) is.

## A flow's first packet while only `realtime` passes

A connector does not know a flow's class until the vehicle has sent a packet or a binding to it, and sent such flows on a shared `standard` stream.
With every link at its monthly limit, or only a satellite link for `realtime`, an independent test saw each new feed hang if the backend replied through the other connector. Commands that the backend opens had the same fault.

| Option | Why not |
| --- | --- |
| The vehicle sends each `realtime` binding to every connector | Alone, it misses flows that the backend opens |
| The connector gets the vehicle's rules | It misses flows whose class comes from the DSCP of the vehicle's packets, and the rules could expire in an outage |
| Every unbound packet travels as `realtime` | A stream of video or a scan would fill the metered link |
| **One packet of each unbound flow travels as `realtime`, with backoff and at most four a second** | Chosen. A new feed connects in 0.09 to 0.13 s |

The last alone let 40 new feeds wait 7.4 s for its rate limit, so the first is built too. The last lets up to four packets a second of other classes onto such a link during a scan, and about two a minute for one barred flow.

## Drops in a feed's backlog

After 11 s without coverage, a feed's backlog on the satellite link looked like a standing queue, and CoDel dropped a segment. TCP's timeout had grown to the outage's length by then, so an independent test saw
a feed stall for 17 s, 10 s of it on healthy modems. A `realtime` TCP flow is now only marked, if it uses ECN. Its own window and the streams' budget limit its queue, as they do for a forward.
In two alternating runs of four vehicles each, the longest wait fell from 3.2 to 2.1 s, against a bound of 2.95. A higher threshold for drops was not tried, since a longer outage passes any threshold.
