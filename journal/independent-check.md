# Independent check of the promises

There have been three checks. [The third](#third-check-after-the-faster-failover) is of the current programs, and the first follows here.

The lab's checker and the process tests share authors and code with the product. This check was made by
a model that wrote none of it, with programs that share no code with it and are not in the repository.
The results are from 96 runs of a release build of commit e0f8395, with new seeds.

**The check is not clean: 7 runs had a miss.** Promises 1, 2 and 4 held. Promise 3's bound held for every path failure and address
change, and was missed after a steep fall of a link's rate. A restart with 70 forwards on a slow link also takes too long.

## Method

Three gateways and eleven agents ran as processes in a network namespace, configured as the manual describes, behind
`trenza emulate`. Each vehicle had Wi-Fi (30 ms, 10 Mbit/s up), cellular (70 ms, 5 Mbit/s) and a backup satellite link (650 ms), each
with 3% loss, 0.5% duplicates and 0.3% corruption. The satellite link had 1.5 Mbit/s up and 1.5 to 10 down, by seed. On four
vehicles it had 256 kbit/s up and 256 to 4,000 down; two of those restricted it to `realtime`.

| Vehicles | Traffic |
| --- | --- |
| 3 busy | In both directions: a 50 Hz `realtime` feed, a `standard` and an unlimited `bulk` stream, and echoed UDP at 280 kbit/s. Also short half-closed TCP connections, and consecutive files of 0 to 6 MB through `trenza send` and the spool |
| 2 | The feed, and 70 forwards with 200 bytes each way every 4 s |
| 1 | 200 such connections on one forward |
| 1 | The feed |
| 1 | The feed, and echoed UDP with `deadline_ms = 1500`, so that failovers reset its stream |
| 3 quiet | Idle connections only. One message follows each fault by 20 ms; for two vehicles only the server sends it |

The client and server verified every byte and recorded each write, read and close. A separate program
judged the record. A stall violates the bound if it contains 1 s + 3 RTT of a working link while data waits: 1.09, 1.21 or 2.95 s.
A relay between the emulator and each gateway counted bytes for each address. It could also withhold everything from a new address,
and send early copies of packets from loopback addresses of its own.

| Schedule | Runs | Faults |
| --- | --- | --- |
| Paths | 11 | Silent, one-way and crossed failures, stalls, rebinds, removed addresses, 40% loss, a smaller MTU, a new address that never answers |
| Churn, handover | 14 | Only one link works, and another replaces it every 3 to 6 s, often at a new address |
| Satellite, idle | 14 | Falls to satellite, also after an outage of the uplinks, and after 135 s without a fault |
| Outages | 11 | 2 to 10 s without coverage, after which often only satellite returns; 120 s once |
| Nodes, upgrade | 10 | Kill, pause, drain and restart of gateways and agents, with and without state; an upgrade from fd52bed under load |
| Rare cases | 11 | Handovers and outages of 80 quiet vehicles, of eight with 70 forwards on 256 kbit/s, or of six with UDP |
| Long outages | 3 | 230, 285 and 330 s without coverage |
| Rate falls, deep queues | 9 | Both regular links fall to 1/4, 1/10 or 1/20 of their rates, with a queue of 200 ms, or of 3 s at the old rate; path faults with 3 s queues |
| Raced copies | 4 | 30 to 100% of the packets, from a fixed source or a new one every 400 ms, during rebinds and failures |
| Node and link faults | 5 | A kill, pause or drain 0.05 to 3 s into a link fault; 130 s after a node's return |
| Certificates | 2 | All are renewed, and three vehicles revoked, under load and link faults |
| Slow restart | 2 | Four agents with 70 forwards restart on 256 kbit/s |

The first 60 runs repeat the schedules of the check of fd52bed. Three runs at a time shared an 8-core virtual machine, with qlog on. A 5 ms timer
in the recorder lagged by over 10 ms in 0.045% of its ticks, and 164 ms at worst; no stall was excused for lag. The runs carried
13.5 million messages, 3.0 million datagrams and 16,004 files.

### The judge against the promises' text

| Subject | Difference |
| --- | --- |
| UDP | Stricter. A stall ends with a whole datagram, not a stream's next bytes, and a gap counts even if its datagrams expired. With the default deadline, any loss while a link works is reported |
| New connections | Stricter. The bound applies to the first byte and to the end of file |
| Node faults | New connections and UDP are excused for 15 s after a node stops, and for 10 s after its return. No promise bounds that time |
| Amplification | Weaker. The relay cannot decrypt, so an address counts as validated once its link sends a packet a round trip after the first one forwarded to it. Withheld and copying addresses never count as validated |

Ten controls alter a real record. The judge reports a 1.10 s stall and not one of 1.08 s, a truncation, a duplicate and a missing datagram, a false receipt,
an unreported crash, a ratio of 3.001 and a late packet to a copying address. With the faults deleted it reports 716 stalls. With mocks
in place of the product, the recorder found one flipped bit, and the relay measured a ratio of 3.01.

## Promises and verdicts

| Promise | Verdict |
| --- | --- |
| 1. Bytes arrive in order, once and unaltered, or the connection fails | Held. No clean end of file followed a truncation |
| 2. Saved means stored | Held. Each file was in the store, identical, at its receipt or its removal from the spool. A 400 MiB file survived six kills. A full store and a truncated source gave no receipt |
| 2. A crash is visible, and nothing resumes silently | Held: resets at both ends within 8.7 s, and 13.5 s during link faults |
| 3. A connection survives while a path works, and through a tunnel | Held: no established connection closed without a node fault, a revocation or the idle timeout. [The random schedules](../docs/promises.md#known-violations) found a false failover that these runs did not |
| 3. Delivery resumes within 1 s + 3 RTT after a path fails or changes address | Held, with little margin. The worst TCP stall was 0.995 of the bound with 70 forwards on 256 kbit/s and 0.90 otherwise, and the worst UDP gap 0.96 |
| 3. The same bound when a link's rate falls | **Missed**; see below |
| 4. At most three times the bytes to an unvalidated address | Held: the highest ratio was 3.000, over 21,356 addresses and 3,389 copying ones |
| 4. Spoofed packets move nothing | Held: delivery continued, and a copying address got nothing later than 3.2 s after its last copy |
| The idle timeout is 5 minutes | 230 and 285 s without coverage closed nothing, and 330 s reset both ends, **some 1.4 s early** |
| A metered link carries only its classes | Held |
| Draining: `/readyz` fails, old connections last until the timeout, exit status 0 | Held, also between the two versions |
| Rotation closes nothing, and revocation applies within a second | Held |
| UDP datagrams of 0 to 65,507 bytes arrive whole, once and in order for each source port | Held |
| The default UDP deadline covers a failover to satellite | Held. **Two replies were lost** after an outage |
| Limits: 8,192 connections, 1,024 UDP sources, their idle time, 16 links, name lengths, a file over 64 GiB, connections and buffered bytes of an identity | Held. On a single forward, connection 8,193 gets its reset only after 5 s |
| Half-close, backpressure, paused readers, resets, unknown service, 15 s wait without a gateway | Held |
| Name collisions, spool files that are open or temporary, configuration errors, SIGHUP, the PROXY header, HTTP paths | Held |
| The commands of `getting-started.md` | Work, with a local build in place of `cargo install`. The ffmpeg step ran only on c110776 |

Not checked: the Debian package and systemd units, routing and `interface` links, AF_XDP, S3, power loss, an overloaded gateway, shared cells, a standby link's
data volume, the limits on handshakes, queued datagrams and protocol state, the library's API, interoperability, and all capacity figures.

## The misses

A case is one vehicle in one fault; for rate falls, one busy vehicle.

| When | What happens | Cases |
| --- | --- | --- |
| A saturated link with a 3 s queue falls to a twentieth of its rate | TCP stalls of up to 2.31 s against 1.21 s, once 1.63 s on the `realtime` feed. UDP gaps of up to 3.46 s; one fall to a tenth passed the bound on UDP too | TCP: 11 of 15 |
| The same fall with a 200 ms queue | A UDP gap of 1.35 s against 1.21 s | 1 of 21 |
| An agent with 70 forwards restarts on a 256 kbit/s satellite uplink | The feed is live within 3.3 s, but the last forward needs over 17 s. With a 256 kbit/s downlink some need over 30 s, so 13 TCP connections got the reset that follows a 15 s wait | 16 of 16; resets in 5 of 8 |
| Only satellite returns after a 6 s outage | Two UDP replies were dropped behind a backlog that reached the 10 s deadline | Once |
| No coverage for 330 s | The gateway closed connections from 298.6 s on, before the documented 5 minutes | 5 of 80 connections closed over 1 s early |

When cellular falls to 250 kbit/s, the 50 kB that were in flight take 1.6 s, which no reaction can shorten. The flight then grows to 70 to 80 kB.
While that queue drains, video advances only by rescues, often of 24 bytes, so a datagram takes several round trips. After the restart, streams and
handshakes together fill the downlink. The lost replies were not traced in qlog; their cause is inferred from the record. The early closes fit an idle timer
that runs from a connection's own last packet, up to 4 s before the outage.

On fd52bed, 12 of the same 60 schedules had a miss; now one has, with the lost replies. The margin on satellite is still small:
32 handover runs by the author of e391dfa, just before this commit, had two UDP gaps past the bound.

## Found on earlier builds

Causes were traced by merging both sides' qlog on the judge's clock, in five sweeps of 36 runs and in smaller ones.

| Symptom | Cause | Fixed in |
| --- | --- | --- |
| UDP gaps of up to 1.6 s when Wi-Fi replaced satellite | A queued second retransmission left on the dead link after the handover, and cancelled the pending one | f0f3597 |
| UDP gaps of up to 3.2 s on satellite | Rescues repeated the same 256 bytes for a round trip | f0f3597, e391dfa |
| UDP gaps of 2.4 s in 9 of 9 falls of the only link to 250 kbit/s | Long and short rescues alternated across two paths, so the dead one got every long one | f0f3597 |
| 70 forwards on 256 kbit/s stalled for 2.95 s | Rescues and their acknowledgments overflowed the queue. Half of the bytes carried no stream data | f0f3597 |
| The feed of such a vehicle stalled for 3.04 s | Both its rescues held bytes that the reader had, and its next packet was lost | f0f3597 |
| A half-close waited 3.6 s against 1.21 s | A FIN was never rescued | f0f3597 |
| With `deadline_ms = 1500`, no reply for 4.3 s | An expiry of the uplink discarded the replies too, and one loss caused the next expiry | e1f85bf |
| TCP stalls of 4.9 s after a rate fall | The ACKs' delay doubled the window. Capping that term alone took the flight from 189 to 95 kB, and the stall to 2.7 s | 9a278c5 |
| The feed stalled for 1.19 s with raced copies from changing sources | The genuine address was repeatedly evicted from the candidates | f419952 |
| A revoked vehicle was served for up to 2 s | Credentials were checked once a second, and a handshake could span a check | db9a801 |
| 341 resets in 12 slow restarts | Handshakes overflowed the link and timed out | Partly: 13 in 16, half of them with a faster downlink |
| A regression: 63 UDP gaps in 12 runs, against 10 before | The window grew more slowly at a new address. It was not bisected | f0f3597 left 3; c110776 |
| A regression: `bulk` stalled for up to 3.2 s in 5 of about 400 handovers | The acknowledgment of bytes that the reader already had restarted the stall timer | e391dfa |

Before fd52bed:

| Symptom | Cause |
| --- | --- |
| A downlink failure after an uplink outage stalled UDP for up to 9 s and TCP for 5.4 s, in 7 of 12 runs | An idle connection repeated an ACK frame 14 s late, which became an RTT sample. The dead link's probe timeout grew to 16 s, so the backup carried only rescues |
| 3 to 6 s of datagrams lost in 44 of about 220 handovers to satellite | Five stalled streams started the rescue throttle, at less than the video's rate. A threshold of 16 alone took 11 of 44 cases to 1 |
| UDP stalled for up to 1.6 s when a regular link replaced satellite, in about 1 of 8 cases | Bytes in flight on the dead link waited for its timer, and rescues filled the gap at 256 bytes in 150 ms |
| 3 s of datagrams lost at 40% loss on one of two links, in 7 of about 130 cases | The other link's window had fallen from 141 to 6 kB, and grew by 35% a second |
| 70 forwards stalled for up to 3.08 s in 7 of 40 returns of satellite, and once for 5.1 s | A lost announcement was repeated up to 720 ms later, and the gateway's answer carried no stream bytes |
| A quiet vehicle waited 1.4 s in 3 of 880 returns of Wi-Fi | The gateway probed once for each of the agent's probes, 600 ms apart, so two losses passed the bound |
| A quiet vehicle waited up to 3.18 s in 5 of about 2,000 handovers to satellite | A link that left standby still counted as healthy, and its second probe came after 600 ms |
| With `deadline_ms = 1500`, no reply arrived while on satellite | A regression of the new deadline: repeated datagrams expired again within a round trip. Found and fixed by its author |
| A connection opened in an outage waited up to 4 s, in 20 of 48 returns of satellite | A regression: rescues shrank to 24 bytes, so the 53-byte request took three round trips. The transport's bound held for each |

The faults of quiet vehicles appeared at most once in 30 runs. Runs with 80 such vehicles showed them in a few minutes.

### The check's own errors

- The relay reported a ratio of 93. The PATH_RESPONSE had come from a later address, which validates the first (RFC 9000 section 8.2.3).
- The judge expected a new connection to leave a draining node while no link could carry its class.
- The control for a missing datagram once passed, because it chose the flow that may lose datagrams.
- Idle connections were expected to close after 200 s without coverage, since they send a PING only every 100 s. They survived 80 s of silence and a 230 s outage.
- `bulk` bytes seemed undelivered while 10 MB were still in socket buffers, so the recorder waits for up to 40 s.

## Changed checks

Every change since fd52bed's check that removed lines from a test, a scenario or the checker was read. These alter what is accepted:

| Change | Verdict |
| --- | --- |
| On several hosts, generator lag is the p99.9 of all packets, not of the worst share (92cfc28) | Looser, and as the scenario format defines it. Earlier counts of valid runs are not comparable |
| A stateless reset after a reassignment counts for the address's previous holder (3a2c6fb, 4ba5c57) | Looser, but only by one reset for each unanswered packet of that holder |
| A busy worker's acknowledgments are bounded by 75 ms, not 25 (fce3b60) | Follows the delay that is now negotiated, and also forbids retransmissions |
| Load shedding is expected after four rounds, not three (ae24db5) | Follows a deliberate change of the mechanism |
| Tests of connection ID limits and reuse (b72a8ac, edca3d1) | The old test required a reuse that RFC 9000 section 9.5 forbids |
| The rescue queue's unit tests (f0f3597) | Replaced with the mechanism |
| Two queue tests are replaced (2fd0cb6) | Both still passed when restored |
| `unavoidable_violation_count` and `recovery_bound_ratio` (6adb96f, a14f89a) | Additions. An unavoidable violation still fails its schedule |
| Failover times (41f25e4, 2c5e09d) | Stricter |

## Second check: connectors and gateway redundancy

The checker had written none of the product before this check, but wrote the fixes below, except the one for a paused connector. Its programs are not in the repository.

**In 36 runs of f6aa5f4, no byte was altered or repeated, no receipt was false, and no feed, connection or upload stopped for good.** One clean end after a truncation was recorded, probably in error;
see below. The runs had 1,142 faults, 99,758 TCP connections, 8.7 GiB, 1.57 million datagrams and 6,968 files. About 75 runs of earlier builds preceded them.

### Method

Three agents, three gateways and one or two connectors ran in a network namespace, behind `trenza emulate`. Each vehicle had links of 30 and 70 ms and a 650 ms backup, with 1.5% loss,
duplicates, corruption and reordering. Every load ran both directly and through a connector, in both directions: 50 Hz feeds, short half-closed or reset connections, services that speak first,
200 idle connections, slow readers, transfers of up to 8 MiB, and `realtime` and `video` UDP. Files went through `trenza send` and the spool.

One program verified every byte and recorded each end. Another judged the record, and reported each of seven defects planted in one. A run has 70 s of random faults, and up to 55 s to settle.
Twelve ran at a time on a busy machine. The recorder lagged by up to about 1 s, and no stall was excused for that.

| Schedules | Faults |
| --- | --- |
| Links | One-way and silent failures, stalls, rebinds; 30 to 1,000 kbit/s, 40% loss, 2 s RTT, small MTUs |
| Processes | Kill, pause, drain, and restart with empty state of gateways, connectors and agents: alone, overlapping, and during link faults |
| Partitions | A gateway from the vehicles, from both carriers, or from the connectors, in one or both directions |
| Versions | Agents of 6558d14 with new gateways, the reverse, and a rolling upgrade that then adds a connector |
| Long, on earlier builds only | 280 s without coverage, with gateway restarts; 250 s without gateways; readers that pause for 400 s |

28 directed cases tried further inputs of known kinds: changed files, lost mounts, full and frozen stores, revocation lists, roles, renewals, clock steps, wrong DNS answers, dropped 5-tuples,
blocked logs, exhausted descriptors, reloads, 8,190 connections and 4.5 GB on one stream. Promise 4, S3, power loss and capacity were not checked.

### Found and fixed

| Symptom | Cause and fix |
| --- | --- |
| A damaged upload could get a receipt | See [the store](upload-store.md#writing-each-byte-once) |
| A revoked vehicle was accepted | The PEM parser skipped an appended list whose first line was indented |
| A resumed gateway delivered a request after its repetition | Attachments had no pause guard, which is needed once their agent has crashed |
| A UDP flow stayed for good where its service was down | A UDP socket always connects. ICMP errors for 3 s now count as a refusal |
| No upload was saved while one gateway had lost its mount | The agent now tries another gateway |
| Uploads to a briefly full store failed on a new node | It knew only its own activity |
| After a connector's 28 s pause, the service kept 218 dead connections | The agent now keeps offering its reset |
| The downlink of a resumable stream stalled for up to 12 s | Its window updates waited behind the uplink's backlog |

For the last, a limit on the backlog was rejected without building it, since any backlog is too long once the rate falls. A second attachment without data needs no rate estimate. At 250 kbit/s up and 10 Mbit/s down, in one run
each, it took the downlink's longest gap from 2.10 to 0.25 s and its rate from 5.2 to 8.3 Mbit/s. The uplink fell from 196 to 169 kbit/s. A direct stream has 0.09 s, 8.5 Mbit/s and 178 kbit/s.

### What is left

| When | What happens | Runs |
| --- | --- | --- |
| A connector resumes after a 28 s pause | It delivers what had reached it just before, although the vehicle's program has had a reset: up to two samples, and once a whole request with a clean end. [Fixed since](gateway-pauses.md#a-connector-or-agent-that-was-paused) | 2 of 2 |
| Faults of two or three gateways overlap | A feed stalls for 2 to 7 s, and other streams for up to 8.2 s, while a gateway and a link work | 5 of 36 |
| Both regular links are weak | A new resumable `standard` stream's first byte takes up to 3.9 s (4.5 s earlier) against 2.95 s. Not traced | 2 of 2 |
| Coverage returns after 280 s, on an earlier build | Streams that were opened meanwhile wait for up to 7.9 s. Not traced | 1 |
| 8,190 `realtime` streams lose a gateway | Attachments meet the gateway's limit of 8,192. None was reset, but one round of echoes took 14 to 67 s | 3 of 3 |

The clean end came from an agent of 6558d14 at its SIGTERM. A blocked write on that socket failed in the same millisecond, and Linux reports a reset only once, so that a later read returns 0
(100 of 100 times without Trenza). The recorder can see the two in the wrong order. A [later reproduction](faults-of-the-first-release.md#a-clean-end-after-sigterm) confirmed this. A failed echo among 4,000 connections did not recur once the client handled short reads.

### Changed checks since 6558d14

| Change | Verdict |
| --- | --- |
| `a_damaged_part…` wrote 1,024 times; the sync test accepted any earlier sync; stored uploads had no stall check | Weaker, and mended |
| The default controller needs 3% of a link beside CUBIC, not 25% | Weaker, by design. `Competitive` keeps the old limit |
| `GatewayFailed` is excused after a pause or partition of over 1.5 s | Weaker than before, and what the promises allow |
| The lab accepts a stream that is reset before its header | Weaker as an integrity error. A flow's own stream still fails as undelivered |
| A feed's `reconnect_ms` ends at its first new sample; connections move one by one; a hedged stream leaves a drained gateway 300 ms later | They follow deliberate changes |
| The emulator lets packets overtake when a delay falls by over 500 ms | Another model: less delay and more reordering |
| The throttle's, the resolver's and the assembly's unit tests | Removed with their mechanisms |
| Crash exclusions end after 30 s; `faults_3` and `faults_12` are the originals again; `idle_day` has three nodes | Stricter |
| The monitor's integrity tests use priority 1, beside a new test for feeds; the other store, S3, namespace, congestion and frame tests | As strict |

## Third check: after the faster failover

The checker was a model that had written none of the product. It wrote the fixes below, and a new recorder and judge, which are not in the repository.

**In 297 runs of a release build of 973b07a, promises 1 and 2 held, and so did promise 4 in three more. The check is not clean: 89 runs had a miss, nearly all a stall past its limit.**
[The manual](../docs/promises.md#known-violations) lists them. The runs had 7,499 link faults, 4,586 process faults and partitions, 555,470 TCP connections, 24 GB, 4.6 million datagrams and 17,592 files.
440 runs of seven earlier builds, on other seeds, preceded them.

### Method

Four agents, three gateways and one or two connectors ran in a network namespace behind `trenza emulate`, with the second check's RTTs and loss, and uplinks of 4, 3 and 1.5 Mbit/s. Every load ran directly and through a connector,
in both directions: 50 Hz feeds, short half-closed or aborted connections, services that speak first, 168 idle connections, slow and paused readers, `bulk` transfers and UDP. Files of up to 24 MiB went through
`trenza send` and the spool. Odd seeds had small TCP buffers and an MTU of 1,500. One thread made all socket calls and logged each read's CRC-32; the judge generated the expected bytes.

Each of 24 schedules ran on 12 seeds, most with 60 s of faults. They have the fault kinds of the second check, plus pauses and kills around 1 s, permanent hedging, certificate renewals and 30 Mbit/s links.
Nine runs had 60 to 280 s without coverage. Eight runs at a time shared an 8-core virtual machine, at 60 to 85% load. The recorder lagged by 0.36 s at worst, and no stall was excused for that.

| A stall near | Is reported after this time with one link, one gateway and both ends working |
| --- | --- |
| No process fault, or any gateway fault under an open resumable `realtime` flow | 1 s + 3 RTT. A weak link does not count as working |
| Any other fault of a process | 5 s more |

The judge reported each of 13 defects planted in a record: altered, missing and repeated bytes, a truncation, a repeated connection, a lost and a repeated datagram, a false receipt, a lost file, a needless and
an unreported reset, a stale delivery, and a stall of 1.13 s but not one of 1.05 s. It also found the known stale delivery of a paused gateway of 6558d14, in 5 of 12 runs.

| Promise | Verdict |
| --- | --- |
| 1. Bytes arrive in order, once and unaltered, and a clean end follows all of them | Held |
| 2. A receipt or a removal from the spool means an identical stored file. Every upload completes | Held |
| 2. A crash resets both programs, and a process that was paused delivers nothing stale | Held. In one run a service kept 11 connections of a restarted agent to the end, within the documented 10 minutes. Five connections read bytes up to 7 s after their sender's reset, all behind stalled or slow links |
| 3. No link fault resets a connection, and no gateway fault resets a resumable one | Held, except for five that opened in a 280 s outage and were still waiting after 300 s |
| 3. Delivery resumes within the bound | **Missed.** An open feed passed it only near a gateway fault or after a long outage |
| 4. Amplification and spoofing | Held. A relay raced copies from 312 addresses that never answered: the ratio was at most 3.000, and the longest gap 0.16 s |
| UDP datagrams are whole, once and in order for each source port, which a connector keeps | Held |
| A drain exits with 0; no panic; renewals close nothing; no TCP stream remains in a final status (251 runs) | Held, apart from those 11 |
| Agents of 6558d14 with new gateways, and the reverse | Work. The old programs keep their known faults |
| A rolling upgrade from 6558d14 under load, which then adds a connector and kills two gateways | No miss in 12 runs |

With one gateway fault at a time on sound links, the resumable feed's p99.9 age was 270 ms and its worst 450 ms, partitions included. Not checked: S3, power loss, revocation, limits, overload and capacity.

The fleet page ran in Chromium at widths of 1,280, 360 and 320 pixels, beside `trenza status`, on three gateways with 12 vehicles. It showed each vehicle once, with the right state and reason for a dead, unplugged or throttled
modem, lost coverage, a power loss and a clean shutdown, through kills and pauses of each node. Monthly bytes never fell, and the selection and focus survived a row's move. A restarted node calls its peers absent for the first seconds.
A feed that was 238 s old showed as 45 s, since its age omits the monitor's own socket.

### Found and fixed

| Symptom | Cause and fix |
| --- | --- |
| 102 of 117 requests that their program aborted during an outage reached the service after it, through a connector; 0 of 114 directly | RESET waited behind the data. After 1 s without an answer it now closes those attachments. Closing them at once was rejected unbuilt: it costs a service's reset a round trip |
| A program that reconnected at once after a connector's crash got a second reset, which also made a test flaky | The standby had reported the end first, and the session stayed in use |
| After two restarts of a connector, a returning vehicle's streams hung for 16 s | A gateway remembered one ended process, and now 64 |
| A vehicle with a feed over a minute old was `healthy` after a failover | See [the fleet view](fleet-view.md#which-status-wins) |
| Two silent vehicles swapped rows; a 24 kbit/s link was told to raise its MTU | Sorting by whole seconds; the text now names a full queue too |

The second check's clean end was its recorder's error. At 50 SIGTERMs of an agent of 6558d14, nftables counted 500 resets and no FIN. Yet 69 reads returned 0, and as many concurrent writes had taken the error.
This check's own false alarm was four altered datagrams. They had the form of QUIC Initial packets and followed a connector's resumption, so the recorder had probably reused a gateway's port. It now has its own address, and none recurred.

### Changed checks since 56b639c

Each changed line of an existing test, scenario, the emulator or the lab's checker was read. New tests were not reviewed, unless they replace one.

| Change | Verdict |
| --- | --- |
| Probes of bytes in a lossless queue may cost 7,280 bytes, not 1,000 (f219ffa, d0ea9e2) | **Weaker.** Its rule was deleted, and the old test fails with 6,095 |
| A video's cumulative receipt may pass expired frames that precede a read byte (9532300) | **Weaker** than the definition of `false_saved_bytes`, for the library's video only. A receipt past the last read byte or an unexpired frame still fails |
| A stored upload's goodput counts acknowledged bytes (4029a0b) | **Weaker.** Now limited to 1 MiB beyond the store's report |
| The resumable model acknowledges every 40 ms, not 75 (a0e3e79) | An easier model, which follows the product's new interval |
| A tenth of the file size in `node_faults_24` (f36f9bd) | Weaker, and reverted |
| The tests of the window's restart after loss, the feed's credit and its exemption from the restart limiter (7844d6f, f219ffa) | Removed or replaced with their rules |
| A stored upload may be silent for 5 s, not 42, while it has bytes to send; a reset before a header is an error again; 10% beside CUBIC, not 3%; the sweep's tolerance; the queue after an outage; the unhedged age of 500 to 1,000 ms | Stricter |
| The datagram expiry test also pauses the standby | Stricter: it now requires that some expire |
| The crash check uses the measured time of the kill (98d320b) | As strict for one crash. With several, all get the longest delay, as in the library's runs |
| Power loss tests mount in their own namespace (3167171); the refusal of `node_upgrade` (f6aa5f4); the wait for the 12th PATH_ABANDON; loss recovery's unit tests; `is_due`; `pwrite64` in the sync test; a sink's opening byte; retries after EINTR; renames | As strict |
