# Independent check of the promises

The lab's checker and the process tests share authors and code with the product. This check was made by
a model that wrote none of it, with programs that share no code with it and are not in the repository.
The results are for a release build of commit cb8f1fb.

## Method

Three gateways and ten agents ran as processes in a network namespace, configured as the manual describes, behind
`trenza emulate`. Each vehicle had Wi-Fi (30 ms), cellular (70 ms) and a backup satellite link (650 ms), each with 3% loss,
0.5% duplicates and 0.3% corruption. The satellite uplink had 1.5 Mbit/s, or 256 kbit/s on four vehicles; two of those
restricted it to `realtime`.

| Vehicles | Traffic |
| --- | --- |
| 3 busy | In both directions: a 50 Hz `realtime` feed, a `standard` and a `bulk` stream, and echoed UDP at 280 kbit/s. Also short half-closed TCP connections, and consecutive files of 0 to 6 MB through `trenza send` and the spool |
| 2 | The feed, and 70 forwards with 200 bytes each way every 4 s |
| 1 | 200 such connections on one forward |
| 1 | The feed |
| 3 quiet | Idle connections only. One message follows each fault by 20 ms; for two vehicles only the server sends it |

The client and server verified every byte and recorded each write, read and close. A separate program
judged the record. A stall violates the bound if it contains 1 s + 3 RTT of a working link while data waits.
As a control, it reported stalls and unexpected closes when faults were deleted from a record.
A relay between the emulator and each gateway counted bytes for each address. It could also withhold
everything from a new address, and send early copies of 30% of the packets from a loopback address of its own.

| Schedule | Runs | Faults |
| --- | --- | --- |
| Paths | 5 | Silent, one-way and crossed failures, stalls, rebinds, removed addresses, 40% loss, a smaller MTU, satellite only, no coverage, a new address that never answers, early copies |
| Churn, handover | 6 | Only one link works, and another replaces it every 3 to 6 s, often at a new address |
| Satellite | 2 | Ten falls to satellite: both directions fail, only one, or the addresses are removed |
| Outages, tunnel | 7 | 2 to 10 s without coverage, repeatedly; 100 s once |
| Idle | 1 | 135 s without a fault, and then satellite only |
| Nodes | 5 | Gateway kill, pause, drain and restart with and without state, also of a sole gateway and during link faults; agent kill, SIGTERM and pause |
| Upgrade | 1 | Gateways and then agents go from commit fa883bd to this one under load |

The 27 runs took 2 to 3 minutes each, three at a time on 8-core virtual machines. A 5 ms timer in the recorder lagged by at
most 10 ms at p99.9, and 158 ms at worst; no stall was excused for lag. They carried 4.06 million messages and 2,193 files.
Fourteen shorter runs, all with failed downlinks, then followed up the first miss below.

## Promises and verdicts

| Promise | Verdict |
| --- | --- |
| 1. Bytes arrive in order, once and unaltered, or the connection fails | Held. No clean end of file followed a truncation |
| 2. Saved means stored | Held. Each file was in the store, identical, at its receipt or its removal from the spool. A 400 MiB file survived six kills. A full store and a truncated source gave no receipt |
| 2. A crash is visible, and nothing resumes silently | Held: resets at both ends. Within 0.6 s of a gateway's restart with its state, 2.2 to 4.4 s after its death (8.2 s on satellite), 7.4 s after a sole gateway's restart without state, and 5.1 to 7.5 s after an agent's restart |
| 3. A connection survives while a path works, and through a tunnel | Held: no close without a crash, a drain, or a pause of its gateway for over 2 s |
| 3. Delivery resumes within 1 s + 3 RTT, in both directions and when idle | **Missed** by the vehicle with 70 forwards on 256 kbit/s, and by stream resets; see below. The other vehicles' worst stall was 0.88 of the bound |
| 4. At most three times the bytes to an unvalidated address | Held: the highest ratio was 3.000, over new, unanswering and copying addresses |
| 4. Spoofed packets move nothing | Held: delivery continued, and a copying address got nothing later than 3.2 s after its last copy |
| A metered link carries only its classes | Held. On standby it carried about 600 bytes in 135 s |
| Draining: `/readyz` fails, old connections last until the timeout, exit status 0 | Held, also between the two versions |
| UDP datagrams of 0 to 65,507 bytes arrive whole, once and in order for each source port | Held |
| The default UDP deadline covers a failover to satellite | **Missed**; see below |
| Half-close, backpressure, resets, unknown service, 15 s wait without a gateway, 5,000 connections | Held |
| Name collisions, spool files that are open or temporary, configuration errors | Held |
| SIGHUP, the PROXY header, revocation within a second, HTTP paths | Held |
| The commands of `getting-started.md` | Work as written; `cargo install` was replaced by a local build |

Not checked: the Debian package and systemd units, routing and `interface` links, AF_XDP, S3, power loss, the 5-minute
idle timeout, stated limits, the library's API, interoperability, and all capacity figures.

## The misses

| Miss | When | Size |
| --- | --- | --- |
| A stream reset is not delivered | Both regular links lose their downlink, 7 s after an outage of their uplinks | The UDP flow stopped until a regular link returned, in 5 of 24 such falls: four times for 6 s, once for 19 s |
| Stalls with 70 forwards on 256 kbit/s | The same fault, in 4 of the 8 short runs that had it | 18 stalls of 3.00 to 3.33 s, and one of 4.17 s on the `realtime` feed. The bound is 2.95 s |
| The same vehicle | The satellite link returns at a new address as the last other link fails | One stall of 3.03 s in 33 handovers |
| UDP passes its default deadline | The same handover, on 1.5 Mbit/s | About 3 s of datagrams in 11 of 66 handovers, and three more times in the churn runs |
| UDP passes its default deadline | 40% loss moves from Wi-Fi to cellular | 3 s of datagrams in 1 of 10 cases |

The logs of the 19 s case show the gateway resetting the stream at its deadline, and the agent seeing the reset 19.3 s later,
when Wi-Fi returned. The satellite link worked throughout. The cause was not traced. Builds up to f22427d lost nothing in 20
such falls, so it may be a regression. Without the earlier uplink outage, 24 falls lost nothing.

## Found on earlier builds

| Finding | Outcome |
| --- | --- |
| After a deadline, a datagram of a flow's old stream followed one of its new stream, once in about 50 runs | Fixed: a later stream stops the earlier one |
| After 10 s without coverage, vehicles with 70 or 200 flows stalled for up to 1.47 s against 1.21 s, in 3 of 4 path runs | Fixed in the rescue throttle; the worst after an outage is now 0.85 of the bound |
| A gateway treated uploads as `standard`, so overload did not slow them | Fixed |

Two wrong guesses were the check's own. Stalls on `bulk` streams came from counting only complete messages as delivery;
the promise is about the next byte. Restricted data seemed to cross a metered link while only the other links' downlinks had failed.

## Replaced checks

| Change | As strict as before, and as the scenario format? |
| --- | --- |
| A spoofed copy completes a round trip | Yes. A sink never receives a packet, so it never counts as validated |
| An unlimited upload stops waiting with its active period | Yes. Written and unread bytes still wait |
| `reconnect_ms` is infinite only if the flow is stalled at the end | **No.** A video flow that never resumed measured 0. Fixed, with a test |
| After a node crash, an unlimited download is excused outside its active periods | **No.** That also excused what the replacement node wrote. Fixed, with a test |
| A packet's addressee is read from its connection ID | Yes. It excuses only packets for an address's previous holder |
| A handshake that crossed its node's crash belongs to that crash | **No.** It excused any close, also of a handshake with the restarted node. Now only a stateless reset or a failed gateway, with a test |
| A vehicle may retire a connection | **No.** Nothing required a drain. Now only in runs on several hosts, with a test |
| On several hosts, reads count for 200 ms past the end | Yes, within the clocks' error |
| On several hosts, an outage is located by the node's silence | It is never longer than scheduled, but a stall of the whole node in the 5 s before it would be taken for it |
| Two simulations' heap sizes may differ by one 64 KiB step | Looser for that field only, whose equality depended on one-time allocations |

One leniency dates from the first version and remains. Every frame that is never read completely counts as
abandoned, without a check for the sender's explicit signal. A video flow that stops for good therefore
fails `video_on_time_percent` but not `recovery_violation_count`.
