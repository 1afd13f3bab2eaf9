# Independent check of the promises

The lab's checker and the process tests share authors and code with the product. This check was made by
a model that wrote none of it, with programs that share no code with it and are not in the repository.

## Method

Three gateways and seven agents ran as processes in a network namespace, configured as the manual
describes, behind `trenza emulate`. Each vehicle had Wi-Fi (30 ms), cellular (70 ms) and a backup
satellite link (650 ms, 1.5 Mbit/s up), each with 3% loss, 0.5% duplicates and 0.3% corruption.

| Vehicles | Traffic |
| --- | --- |
| 3 busy | In both directions: a 50 Hz `realtime` feed, a `standard` and a `bulk` stream, and echoed UDP at 280 kbit/s. Also short half-closed TCP connections, consecutive `trenza send` files of 0 to 6 MB, and idle connections |
| 1 | The feed and idle connections |
| 3 quiet | Idle connections only. One message follows each fault by 20 ms; for two vehicles only the server sends it |

The client and server verified every byte and recorded each write, read and close. A separate program
judged the record. A stall violates the bound if it contains 1 s + 3 RTT of a working link while data waits.
A relay between the emulator and each gateway counted bytes for each address. It could also withhold
everything from a new address, and send early copies of 30% of the packets from a loopback address of its own.

| Schedule | Faults |
| --- | --- |
| Paths | Silent, one-way and crossed one-way failures, stalls, rebinds, satellite only, 12 s without coverage, a new address that never answers, early copies |
| Churn, handover | Only one link works, and another replaces it every 3 to 6 s, often at a new address |
| Nodes | Gateway kill, restart, short and long pause, drain; all gateways paused; agent kill, SIGTERM and pause; a gateway killed while on satellite |
| Idle, tunnel | 135 s idle and then satellite only; 100 and 130 s without coverage |

There were 21 runs of 1.5 to 3 minutes, in the dev profile. In the first twelve the machine was overloaded: a 5 ms
timer lagged by up to 1.7 s, so their timing is no evidence either way. The last nine, on commit 7bd8c38,
lagged by at most 18 ms and carried 626,000 messages and 610 files. Timing figures are from those nine.

## Promises and verdicts

| Promise | Verdict |
| --- | --- |
| 1. Bytes arrive in order, once and unaltered, or the connection fails | Held in all runs. No clean end of file followed a truncation |
| 2. Saved means stored | Held. Each file was in the store, identical, when `trenza send` exited with 0, and no partial file was visible. A 150 MB file survived six kills |
| 2. A crash is visible, and nothing resumes silently | Held: resets at both ends. About 0.2 s after a gateway's restart, 2.5 s after its death (7 s on satellite), and 5 to 7 s after an agent's restart |
| 3. A connection survives while a path works, and through a tunnel | Held: no close without a crash, drain or long pause of its node. After a tunnel the `bulk` uplink backlog was still draining at the end, so only its prefix was verified |
| 3. Delivery resumes within 1 s + 3 RTT, in both directions and when idle | Held in the nine runs; the worst stall was 0.86 of the bound. **Missed rarely in one pattern**, below |
| 4. At most three times the bytes to an unvalidated address | Held: the highest ratio was 3.000, over new, unanswering and copying addresses |
| 4. Spoofed packets move nothing | Held: delivery continued, and a copying address got nothing later than 2.8 s after its last copy |
| Draining: `/readyz` fails, new connections move, old ones last until the timeout, exit status 0 | Held. One run lost four UDP datagrams in that phase |
| UDP datagrams of 0 to 65,507 bytes arrive whole, once and in order | Held, except that a resumed node delivered up to three old datagrams after newer ones from its replacement. Manual corrected |
| The default UDP deadline covers a failover to satellite | **Not held**: most first failovers of a busy vehicle dropped 1 to 3 s of datagrams. Manual corrected |
| `trenza send` waits for the agent | Only once it has started; it fails if the agent is absent or paused at that moment. Manual corrected |
| Half-close, backpressure, resets, unknown service, 15 s wait without a gateway | Held |
| Name collisions, spool files that are open or temporary | Held |
| Configuration errors name the file, key and value; CRLF and a byte order mark work | Held |
| SIGHUP reloads services; revocation closes connections within a second; HTTP paths answer | Held |
| The commands of `getting-started.md` | Work as written; `cargo install` was replaced by a local build |

Not checked: the Debian package and systemd units, routing and `interface` links, S3, power loss, metered
links, the 5-minute idle timeout, stated limits, the library's API, interoperability, and all capacity figures.

## The miss

A busy vehicle loses its last terrestrial link at the instant when its satellite link returns from an outage at
a new address. On commit 72bc5bc a `standard` flow stalled for 3.31 s against a bound of 2.95 s, with 60 ms of timer lag.
The simulator confirms it without lag: on 7bd8c38, one of eight seeds with 40 vehicles stalls an upload
for 2.99 s. The schedule, with the links and busy traffic above, is:

| Time | Faults |
| --- | --- |
| 8 to 12 s | Wi-Fi and the satellite downlink drop everything, and then rebind |
| 12 to 17 s | Wi-Fi stalls, and the cellular downlink drops everything |

A wrong guess: the first runs showed many more misses on `bulk` streams. The recorder had counted only
complete 4,000-byte messages as delivery; the promise is about the next byte.

## Changes to the lab's checker

| Change | As strict as the scenario format? |
| --- | --- |
| A spoofed copy completes a round trip (3ec7223) | Yes. A sink never receives a packet, so it never counts as validated |
| An unlimited upload stops waiting with its active period (d2007f9) | Yes. Written and unread bytes still wait |
| `reconnect_ms` is infinite only if the flow is stalled at the end (d2007f9) | **No.** Unread frames are no stall, so a video flow that never resumed measured 0. Fixed, with a test |
| After a node crash, an unlimited download is excused outside its active periods (fd3fc1b) | **No.** That also excused what the replacement node wrote. Fixed, with a test |

One leniency dates from the first version and remains. Every frame that is never read completely counts as
abandoned, without a check for the sender's explicit signal. A video flow that stops for good therefore
fails `video_on_time_percent` but not `recovery_violation_count`.
