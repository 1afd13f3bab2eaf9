# The standby connection, and the directory of gateways

## Problem

A gateway was one address, chosen once. When it fell silent, the client dialled another as a *witness*, and left if that answered for 2 s.
Tried with real processes, this kept a vehicle on a useless route for minutes in six ways: the witness itself lost its state; the gateway
still sent but did not receive; only the satellite reached it; a captive portal's DNS answer replaced its address; only the first address of a
name was tried; and two addresses of one node counted as two nodes. Resumable streams also need a second connection *before* the failure.

## What identifies a node

| Option | Verdict |
| --- | --- |
| The entry in `gateways` | Wrong both ways: a name can have three nodes, and a node two entries |
| `node_id` in a transport parameter | Defaults to 0 in the library, and needs new gateways |
| A value derived from the node's secret | Two nodes cloned from one disk image would be one node, and get no standby |
| The INSTANCE frame, which names the process | Chosen. It is authenticated, exists already, and "same process" is exactly the condition for a path to work |

The cost is that a restarted node's other addresses must be recognized again, with one handshake each. Every address has its own peer slot, and slots
are never merged, so no connection ever has to change its links' owner.

## The verdict

The witness's rule, "any packet from the gateway ends the suspicion", is what a one-way partition defeats. The rule is now about answers on one
interface: both gateways get a probe every 125 ms, and one must answer for 2 s while the other answers nothing. Packets that merely arrive double the time.

A permanent standby makes a false verdict likelier than a witness did, which first had to complete a handshake through the same loss. With equal probing, the
chance that one gateway gives n answers before the other gives one is 2^-n at any loss rate. So a link that loses over a quarter of the probes needs 33 answers.
This was calculated, not measured; a test runs 40 minutes at 50% loss each way without a verdict.

When only a backup link still reaches the gateway, closing would break promise 3. Those connections are asked to move, and only classes that the backup may not carry are closed.

## Who keeps one

`nat_reboot` at scale 0.03 in simulation (1,200 clients with one connection each), and `idle_day`:

| Variant | Backend memory | Packets received |
| --- | --- | --- |
| No standby | 17.8 MiB | 8,483/s |
| One for every client with a `realtime` connection, each regular link probed every 2 s | 30.6 MiB | 9,663/s |

An application that never sends on the standby gains only a handshake's time from it, so it is permanent only on request. Otherwise the same code dials it on suspicion.
Probing only its fastest link every 2 s, and the others when the primary's link rebinds, takes it from 1.0 to 0.6 packets a second with two modems.

Its satellite link is probed once an hour. Probing it every 25 s like the primary's would double the 17 MB a month, and every interval above the NAT's timeout pays 3 kB
for a new path validation, so 2 minutes would cost more still. A day takes 707 kB of metered data with one node, and 860 kB with three.

## A blocked source port

Changing the port whenever a link stays failed would do so in every tunnel, and a new socket must validate all its paths again. Changing it without telling the protocol, like a NAT,
would reuse connection IDs against RFC 9000 section 9.5. A second socket therefore asks for Version Negotiation, and replaces the first only if it gets an answer that the first does not.

## Telling an abandoned gateway

A new instance number alone missed the goal of 5 s after the partition, and can take 8 s: 3 s until the next handshake and 5 s for the gateway's liveness check, which is timed by the satellite link.
The client now keeps the CONNECTION_CLOSE packets and repeats them after that handshake. If the interface has restarted, they cannot be sent, and the gateway recognizes
an abandonment by the small step in the instance number and waits only 1 s.

## Renewed certificates

Moving connections does not help a direct TCP connection, and TLS in QUIC has no second authentication. The same process showing a valid certificate of the same name in
another handshake is the same evidence, so that extends the old connection. Writing this revealed that a revocation closed only connections that the application held, which a standby need not be.

## Mistakes that tests found

- A search was cancelled by its own handshake, whose link counted as another gateway answering before the connection was confirmed. It then restarted for ever.
- A connection left from a search served a redial after its node had died again. The failover monitor had already run in that round, and no timer woke it: no gateway for 140 s.
  2 of the first 1,500 random gateway schedules showed it.
- Healthy links did not prove such a connection alive either, because newer connections to the restarted node shared them. It now needs an answer of its own within 300 ms.
- Two ways for a dead gateway to keep a "working" link. After a queue of over 10 s, packets were forgotten before they were overdue. And a link whose last connection was reset
  has no path to probe, so a redial waited for its gateway for 27 s. One inflated RTT sample also delayed a verdict by 20 s.
- The notice of a vehicle's restart stopped after 15 s, so a gateway that was partitioned for longer never learned of it.

## Finding a gateway that returns

A search sends handshakes for 3 s in every 7, because a modem without coverage queues them. After all gateways had failed, a feed therefore waited up to 5.5 s beside one that was back.
Rounds without a pause put 17 Initial packets into a stalled modem, where its test allows 10. Version Negotiation needs 1,200 bytes too, and a stateless reset needs a connection that the gateway has forgotten.
An echo request has 22 bytes, and its reply only triggers a handshake. The feed now resumes 0.41 s after the return at the median, and 0.98 s at p99. The reply also gives the handshake its RTT,
without which it gave up after 3 s. Of 100,000 random schedules, 1 instead of 3 lacks a gateway for over 20 s: its only link has an RTT of 5.6 s for 14 s.

## What is left

`explore --fault-kinds node_partition,node_state_change` ran 1,500 to 20,000 new schedules after each fix. Outages of just over 20 s remain where an only link's RTT is several seconds,
or three gateways fail in a row behind a 650 ms link: the verdict takes 1 s + 4 RTT, and a search's handshake must fit its round.

The standby does not speed up the other 74 connections. A shortened `peak` (48 s, crash at 31 s) with `--tun` on one 32-vCPU machine, three alternating runs each:

| Scale | Version | Monitors back, s | All flows back, s | Valid |
| --- | --- | --- | --- | --- |
| 0.7 | 6558d14 | 2.7, 2.5, 2.7 | 8.7, 7.6, 7.6 | Yes |
| 0.7 | f5963b9, with hedged feeds and all other changes | 0.23, 0.23, 0.24 | 9.1, 9.5, 9.9 | Yes |
| 1 (58 s, crash at 38 s) | 6558d14 | 3.3, 3.1, 3.5 | over 20, over 20, 16.5 | No: the generator saturates |
| 1 | e96cb06 | 4.0, 3.3, 3.5 | over 20, 14.6, over 20 | No |

The slowdown at 0.7 is not traced. The whole machine used 11% more CPU time, the client's gateway components take under 1% of a profile, and the simulator behind a packet limit shows 0.2 to 0.5 s.
