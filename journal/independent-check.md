# Independent check of the promises

The lab's checker and the process tests share authors and code with the product. This check was made by
a model that wrote none of it, with programs that share no code with it and are not in the repository.
The results are for a release build of commit fd52bed, with seeds that no earlier build had run.
**Promises 1, 2 and 4 held. Promise 3 was missed**: once on TCP, by 26 ms, and 14 times on UDP forwards.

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
A TCP stall ends with the program's next byte, and a UDP stall with its next whole datagram. With the default deadline, datagrams may be
lost only around a time without coverage or a node fault. A relay between the emulator and each gateway counted bytes for each address. It could also withhold
everything from a new address, and send early copies of 30% of the packets from a loopback address of its own.

As controls, the judge reported 380 to 592 stalls and over 1,000 unexpected closes in each of four records whose faults were deleted. It
also reported a planted truncation, duplicate and missing datagram. With mocks in place of the product, the recorder found one
flipped bit, and the relay measured a ratio of 3.01.

| Schedule | Runs | Faults |
| --- | --- | --- |
| Paths | 11 | Silent, one-way and crossed failures, stalls, rebinds, removed addresses, 40% loss, a smaller MTU, satellite only, no coverage, a new address that never answers, early copies |
| Churn, handover | 14 | Only one link works, and another replaces it every 3 to 6 s, often at a new address |
| Satellite | 13 | Falls to satellite. In 56, both regular links lose their downlink 2 to 9 s after an outage of their uplinks |
| Outages, tunnel | 11 | 2 to 10 s without coverage, after which often only satellite returns; 120 s once |
| Idle | 1 | 135 s without a fault, and then satellite only |
| Nodes | 8 | Gateway kill, pause, drain and restart with and without state, also of a sole gateway and during link faults; agent kill, SIGTERM and pause |
| Upgrade | 2 | Gateways and then agents go from commit cd6e4b1 to this one under load |

The 60 runs took 1.5 to 3 minutes each, three at a time on 8-core virtual machines. A 5 ms timer in the recorder lagged by
over 10 ms in 0.014% of its ticks, and 105 ms at worst; no stall was excused for lag. They carried 9.7 million messages, 2.3 million datagrams and 12,312 files.
Ten more runs looked for rare cases: four with 80 quiet vehicles, four with eight vehicles of 70 forwards on 256 kbit/s, and two long tunnels.

## Promises and verdicts

| Promise | Verdict |
| --- | --- |
| 1. Bytes arrive in order, once and unaltered, or the connection fails | Held. No clean end of file followed a truncation |
| 2. Saved means stored | Held. Each file was in the store, identical, at its receipt or its removal from the spool. A 400 MiB file survived six kills. A full store and a truncated source gave no receipt |
| 2. A crash is visible, and nothing resumes silently | Held: resets at both ends, at most 8.8 s after a gateway's kill and 8.5 s after an agent's |
| 3. A connection survives while a path works, and through a tunnel | Held: no close without a crash, a stop, a drain, or a pause of its gateway for over 2 s |
| 3. Delivery resumes within 1 s + 3 RTT, in both directions and when idle | **Missed**; see below. Apart from the vehicle with 70 forwards on 256 kbit/s, the worst TCP stall was 0.88 of the bound |
| 4. At most three times the bytes to an unvalidated address | Held: the highest ratio was 3.000, over 12,127 addresses and 135 copying ones |
| 4. Spoofed packets move nothing | Held: delivery continued, and a copying address got nothing later than 3.2 s after its last copy |
| The idle timeout is 5 minutes | Held: 285 s without coverage closed nothing, and 330 s reset both ends |
| A metered link carries only its classes | Held |
| Draining: `/readyz` fails, old connections last until the timeout, exit status 0 | Held, also between the two versions |
| UDP datagrams of 0 to 65,507 bytes arrive whole, once and in order for each source port | Held |
| The default UDP deadline covers a failover to satellite | Held in 340 handovers and 318 falls. **One reply was lost** after an outage |
| Limits: 8,192 connections, 1,024 UDP sources, their idle time, 16 links, name lengths, a file over 64 GiB, connections and buffered bytes of an identity | Held. On a single forward, connection 8,193 gets its reset only after 5 s |
| Half-close, backpressure, paused readers, resets, unknown service, 15 s wait without a gateway | Held |
| Name collisions, spool files that are open or temporary, configuration errors | Held |
| SIGHUP, the PROXY header, revocation within a second, HTTP paths | Held |
| The commands of `getting-started.md` | Work as written; `cargo install` was replaced by a local build |

Not checked: the Debian package and systemd units, routing and `interface` links, AF_XDP, S3, power loss, an overloaded gateway, a standby link's
data volume, the limits on handshakes, queued datagrams and protocol state, the library's API, interoperability, and all capacity figures.

## The misses

A case is one vehicle in one fault. 48 of the 60 runs had no miss, and none had one on TCP; the first row comes from the additional runs.

| Flow | When | Size | Cases |
| --- | --- | --- | --- |
| TCP, 70 forwards on 256 kbit/s | Only satellite returns after an outage | 2.98 s | 1 of 414 |
| UDP, default deadline | Satellite returns after an outage, or as the last other link fails | 2.96 to 3.45 s | 4 of 464 |
| UDP, default deadline | Wi-Fi returns as satellite fails | 1.093 and 1.33 s, against 1.09 s | 2 of about 100 |
| UDP, default deadline | 3.2 s after satellite returned from a 6.8 s stall of all links | One reply lost | 1 of 124 |
| UDP, `deadline_ms = 1500` | Satellite returns after an outage, or as the last other link fails | No reply for 3.0 to 4.8 s | 8 of 232 |

These runs had no qlog, so the cases themselves were not traced. On earlier builds, the first kind came with an uplink full of rescues and
acknowledgments; four commits earlier it reached 3.11 s. In one case of the last kind, the stream expired and its
successor's first packet was lost. Promise 3 exempts expired datagrams, but the judge counts these gaps because newer ones were sent throughout.

## Found on earlier builds

Causes were traced by merging both sides' qlog on the judge's clock. The two rows about lost datagrams also reflect the default
deadline, which stalls now extend to 10 s.

| Symptom | Cause | On fd52bed |
| --- | --- | --- |
| A downlink failure after an uplink outage stalled UDP for up to 9 s and TCP for 5.4 s, in 7 of 12 runs | An idle connection repeated an ACK frame 14 s late, which became an RTT sample. The dead link's probe timeout grew to 16 s, so the backup carried only rescues | None in 56 falls |
| 3 to 6 s of datagrams lost in 44 of about 220 handovers to satellite | Five stalled streams started the rescue throttle, at less than the video's rate. A threshold of 16 alone took 11 of 44 cases to 1 | None in 340 |
| UDP stalled for up to 1.6 s when a regular link replaced satellite, in about 1 of 8 cases | Bytes in flight on the dead link waited for its timer, and rescues filled the gap at 256 bytes in 150 ms | 2 cases |
| 3 s of datagrams lost at 40% loss on one of two links, in 7 of about 130 cases | The other link's window had fallen from 141 to 6 kB, and grew by 35% a second | None in 234 |
| 70 forwards stalled for up to 3.08 s in 7 of 40 returns of satellite, and once for 5.1 s | A lost announcement was repeated up to 720 ms later, and the gateway's answer carried no stream bytes | 1 of 414 |
| A quiet vehicle waited 1.4 s in 3 of 880 returns of Wi-Fi | The gateway probed once for each of the agent's probes, 600 ms apart, so two losses passed the bound | None in 4,640 |
| A quiet vehicle waited up to 3.18 s in 5 of about 2,000 handovers to satellite | A link that left standby still counted as healthy, and its second probe came after 600 ms | None in 3,600 |
| With `deadline_ms = 1500`, no reply arrived while on satellite | A regression of the new deadline: repeated datagrams expired again within a round trip. Found and fixed by its author | The last row of the misses |
| A connection opened in an outage waited up to 4 s, in 20 of 48 returns of satellite | A regression: rescues shrank to 24 bytes, so the 53-byte request took three round trips. The transport's bound held for each | None in 124 |

The two faults of quiet vehicles appeared at most once in a sweep of 30 runs. Runs with 80 such vehicles showed them in a few minutes.

The check's own wrong guesses: `bulk` bytes seemed undelivered, but 10 MB were still in socket buffers 7 s after the last write, so the
recorder now waits for up to 40 s. The first schedules, with one satellite rate and fixed fault lengths, did not reproduce the first row above. With 80
agents in one namespace, restoring 240 addresses delayed the recorder itself by 0.7 s, so those runs no longer remove addresses.

## Changed checks

| Change since cd6e4b1 | As strict as before, and as the scenario format? |
| --- | --- |
| Unread video frames are a stall unless resets arrive (8807301, d00fb7b) | Stricter. A reset still excuses all earlier unread frames, and one without a header does so for each video flow of its connection |
| The sweep of link pairs asserts 97% for every pair (5cf4b21) | Stricter than 29 pairs below it. A pair that fails with one seed is judged on 16, so a single seed no longer has a floor of 80% |
| An unlimited upload keeps writing while its connection is idle (1dec795) | Yes: it adds load. It removed 41 of 188 failures without a change to the product, so counts before and after differ in meaning |
| Random schedules gain opposite outages and a busy worker (a0f276b) | Yes, additions only |
| Generators run ahead, and verify content in one pass (6fc87e6, da871f2) | Yes. Every byte is still compared |
| The spool test ignores `.trenza-synced` (264a3f9) | Yes, with the same thresholds |
| The delay limit after a link's rate falls is 100 ms, not 150 (a94d7e0) | Stricter. Its 85% utilization is reported to have been lowered before its first commit, which history cannot show |
| A backlog does not delay retransmissions (12bc1b5) | Stricter: equal ages, and the same bound |
