# Results of earlier releases

These figures were in the manual until later runs replaced them, or until it no longer had room for them.

## The fleet

Release builds on AMD EPYC virtual machines, with `trenza-lab run SCENARIO --programs`, as described in the lab. Each row is one valid run, in which no feed was reset and no sample lost or repeated.
The journal has the library's runs, the invalid ones and the 30-minute ones.

| Scenario | Vehicles | Release; hosts | Feed's age p99, p99.9, worst in ms | Gateways; connectors | Failed checks |
| --- | --- | --- | --- | --- | --- |
| `node_faults` | 120 | 0.5; one of 32 vCPUs | 32, 65, 207 | | None |
| `node_faults`, all classes in the tunnel | 96 | The same | 34, 73, 312 | | Wire overhead of 1.215, against a goal of 1.2 |
| `site_loss`, two seeds | 240 | The same | At worst 199 and 205 at the crash | | None |
| `saturated_upgrade` | 18 | The same | p99.9 of 550 to 607 in the upgrades, in three runs | | The goal of 400; one or two uploads stall |
| `national` | 800 | The same | 33, 57, 220 | 3.8 cores, 1,783 MiB; 1.5 cores, 192 MiB | None |
| `hosts/node_faults_24` | 2,400 | 0.3; 24 gateways and 2 connectors on hosts of 5 to 8 vCPUs | 129, 212, 920 | 20.4 cores, 3.9 GiB; 4.1 cores, 153 MiB | Six stalls of video, by up to 2%; the goals for age, cost and reconnects |
| `hosts/peak_24` | 2,400 | The same | 162, 334, 2,100 | 21.2 cores, 4.0 GiB; 4.2 cores, 152 MiB | Six stalls of status flows, by up to 9%; the same goals |

The separate hosts' network delayed plain UDP datagrams by 7 to 125 ms at p99, and by 24 to 341 ms at p99.9. That is part of their ages. The gateway's cost has a breakdown.

## Release 0.3 beside its peers

The comparisons are of a release build from shortly before release 0.3. Each case ran on an otherwise idle virtual machine with 8 vCPUs of an AMD EPYC (Zen 5) and Linux 7.3, `compare` with `--jobs 10`. The hosts were shared.
CPU figures move by 30% or more between machines and with other load, so rely on the ratios.

### Results

Median (worst) of five seeds; a missed target is bold. Trenza has its default settings, through the library or through
the agent and the gateway. Each peer has its best setting for the case, and a slash separates the settings that are best
for the first and the second figure. The limit is that of an ideal sender, below.

| Case | Figure | Target | Library | Agent | noq | tquic | MPTCP | Limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| F1 | worst age, ms | 65 | 52.7 (53.9) | 54.6 (96.7) | 309 (345) | 134 (never) | 147 (233) |  |
| F2 | worst age, ms | 65 | 55.2 (56.4) | 57.2 (133) | 318 (463) / 326 (391) | 135 (145) | 215 (228) / 395 (630) |  |
|  | longest gap, ms | 125 | 84.8 (89.4) | 84.5 (110) | 320 (447) / 326 (395) | 116 (157) | 552 (2,633) / 711 (999) |  |
| F2-75 | worst age, ms | 65 | 56.6 (60.6) | 57.0 (74.3) |  |  |  |  |
|  | longest gap, ms | 125 | 82.1 (86.4) | 87.5 (127) |  |  |  |  |
| F3 | p99.9 age, ms | 40 | 35.4 (36.9) | 36.5 (38.2) | 89.1 (103) | 68.0 (87.8) | 231 (240) |  |
| F4 | p99.9 age, ms | 50 | 38.5 (39.9) | 39.4 (39.7) | 77.9 (90.8) / 126 (133) | 89.6 (99.7) / 318 (335) | 234 (327) / 529 (732) |  |
|  | rate, Mbit/s | 17 | 18.0 (18.0) | 18.0 (18.0) | 6.18 (5.68) / 9.20 (8.30) | 2.75 (2.66) / 18.5 (18.5) | 2.45 (2.15) / 17.8 (17.8) |  |
| F4-75 | p99.9 age, ms | 50 | 40.8 (42.2) | 41.1 (41.7) |  |  |  |  |
|  | rate, Mbit/s | 17 | 17.9 (17.9) | 17.9 (17.9) |  |  |  |  |
| T1 | rate, Mbit/s | 19 | 20.9 (20.9) | 20.9 (20.9) | 21.4 (21.3) / 19.2 (19.2) | 0.04 (0.04) / 0.02 (0.01) | 19.1 (18.2) / 18.8 (17.7) |  |
|  | longest gap, ms | 60 | 7.64 (8.98) | 6.58 (8.12) | 270 (350) / 231 (232) | 15,951 (15,974) / 15,965 (16,006) | 695 (875) / 687 (724) |  |
| T1-cell | rate, Mbit/s |  | 18.9 (18.9) | 19.0 (18.9) | 19.2 (19.2) | 19.2 (19.2) | 19.0 (19.0) |  |
| T2 | capacity, % | 90 | 92.1 (92.0) | 92.0 (91.9) | 30.6 (30.0) | 92.8 (92.7) | 88.1 (85.1) |  |
| T2-5 | capacity, % | 87 | 90.1 (90.0) | 90.0 (90.0) | 13.4 (12.5) | 90.9 (90.8) | 86.4 (84.7) |  |
| R1 | recovery, ms | 96.6 | 75.6 (78.3) | 76.5 (77.2) | 112 (113) | 96.6 (286) | never (never) |  |
| R1-port | recovery, ms | 90 | 50.8 (52.6) | 51.4 (52.0) | 58.0 (59.1) | 78.6 (242) | never (never) |  |
| C1 | p99 age, ms | 529 | 229 (1,198) | 241 (1,380) | 3,538 (11,799) / 5,091 (13,513) | 1,059 (2,059) | 3,172 (never) | 78.0 (479) |
|  | late frames, % | 1.77 | 1.00 (6.20) | 1.27 (9.40) | 8.60 (9.93) / 8.27 (15.5) | 3.53 (14.4) | 64.1 (68.3) | 0.00 (3.27) |
|  | rate, Mbit/s |  | 1.38 (1.06) | 1.35 (1.02) | 1.67 (1.46) / 1.73 (1.50) | 0.88 (0.80) | 1.70 (1.46) |  |
| C2 | p99 age, ms | 596 | **963 (2,257)** | **784 (2,416)** | 13,990 (58,005) / 10,995 (13,646) | 1,192 (13,277) / 10,245 (12,994) | 9,868 (never) / 10,694 (15,741) | 171 (1,664) |
|  | late frames, % | 3.9 | **5.27 (26.9)** | **6.53 (28.9)** | 16.7 (35.1) / 11.6 (42.3) | 7.80 (32.5) / 12.1 (34.6) | 63.9 (91.8) / 55.1 (89.5) | 2.07 (15.5) |
|  | rate, Mbit/s |  | 0.66 (0.22) | 0.65 (0.20) | 0.70 (0.14) / 0.87 (0.40) | 0.30 (0.15) / 0.89 (0.40) | 0.84 (0.46) / 0.87 (0.47) |  |
| C3 | p99 age, ms | 547 | 119 (228) | 122 (201) | 2,101 (13,274) / 3,110 (26,264) | 1,094 (1,999) | 2,326 (9,271) / 2,800 (never) | 40.0 (58.0) |
|  | late frames, % | 1.93 | 0.00 (1.20) | 0.00 (1.67) | 3.87 (11.3) / 6.53 (10.0) | 7.27 (9.80) | 24.9 (40.7) / 34.9 (63.9) | 0.00 (0.00) |
|  | rate, Mbit/s |  | 4.72 (4.32) | 4.70 (4.25) | 4.92 (4.50) / 5.04 (3.67) | 4.31 (3.43) | 5.06 (3.09) / 4.82 (3.88) |  |
| C4 | p99 age, ms | 232 | 149 (263) | 154 (247) | 1,998 (2,065) / 1,920 (2,139) | 711 (793) / 465 (776) | 2,017 (2,711) / 2,869 (3,447) | 52.0 (58.0) |
|  | late frames, % | 0 | 0.00 (0.93) | 0.00 (0.67) | 9.20 (11.5) / 7.87 (16.9) | 0.93 (1.40) / 0.00 (1.67) | 34.5 (41.7) / 28.9 (55.9) | 0.00 (0.00) |
|  | rate, Mbit/s |  | 4.24 (3.71) | 4.18 (3.73) | 3.22 (2.86) / 3.68 (3.14) | 3.09 (2.44) / 3.99 (3.53) | 4.34 (3.91) / 4.61 (3.89) |  |

- C2, the slowest pair of traces, misses all four of its targets, at 66 to 84% of the best peer's figures. Its median is one run, in which
  one link is dead and the other fades to under the feed's own rate. Trenza's p99 age there varies from 590 to 1,070 ms between runs.
- The targets apply to the median. Three of the thirty runs of F1, F2 and F2-75 exceeded 65 ms. Over many seeds, one F1 run in 17 does.
- In R1, RFC 9000 requires a reset of the congestion controller after an address change, which costs one round trip.
- Any dip of the rate within a second counts against R1 and R1-port, so single runs can take seconds, mostly on a busy host.
- The peers' trace figures vary by up to a factor of two between searches for their settings. The margin in C4 is within that.
  tquic's median in R1 has been as low as 76 ms, which is level with Trenza.
- tquic's rate in T1 comes from its path validation timeout, a constant of 25 ms that is far below the slow link's RTT. With that constant
  changed to 1,000 ms, it reaches 19.2 Mbit/s with a longest gap of 8.7 ms. The table has the unmodified release.
- In T2, tquic is almost one percentage point ahead. MPTCP does not recover from a rebinding of its only subflow.

### Recorded traces

"Limit" is the result of an ideal sender that knows both traces in advance, sends no upload, sends each byte
once in full packets, and picks the largest set of frames that fits. `compare` computes it for each seed.

A seed picks a minute of each trace, and that matters more than the sender, so five seeds say little. These are medians of 24
others (`--runs 24 --seed 3001 --jobs 10 --stacks trenza,trenza-agent,noq,tquic`). A cell gives the p99 age
in milliseconds and the late frames; the peer's are the best of either peer for each figure. Trenza's constants were
tuned on other offsets of the same four traces.

| Traces | Library | Agent | Best peer | Limit |
| --- | --- | --- | --- | --- |
| C2 | 145; 0.6% | 149; **1.3%** | 549; 1.7% | 59; 0% |
| C3 | 118; 0% | 114; 0% | 987; 2.6% | 39; 0% |
| C4 | 155; 0% | 163; 0% | 427; 0% | 46; 0% |
| ATT-LTE-driving-2016 and TMobile-UMTS-driving | 228; 1.3% | 249; **1.9%** | 736; 3.5% | 77; 0% |

Every figure is at most half the best peer's, except the two in bold. Through the agent, video is one
ordered flow, so a late frame delays those behind it. The emulator lagged in three runs, and noq panicked in four. C1 was not measured on these seeds.

## CPU and memory

The server has its own process, and its CPU time is user and kernel time together. Connections use mutual TLS with
P-256 certificates. noq is not tuned here: it has its defaults, apart from 8 MiB windows. Median (worst) of three runs that alternate between the stacks; a missed target is bold.

| Case | Load | Figure | Trenza | noq | Ratio | Target |
| --- | --- | --- | --- | --- | --- | --- |
| S1 | 10,000 connections of 4 paths, a 200-byte record every 100 ms | KiB per connection | 9.98 (10.1) | 116 (116) | 0.09 | 10 KiB |
| S2 | S1 with 2 paths | µs per received packet | 6.07 (6.21) | 31.2 (31.4) | 0.19 | ratio 0.25 |
| S3 | One bulk connection | Gbit/s per server core | **10.6 (9.99)** | 5.34 (5.32) | 1.98 | ratio 2 |
| S4 | Full handshakes | per second and server core | **2,655 (2,485)** | 1,508 (1,475) | 1.76 | ratio 2 |
| S4-resumed | Resumed handshakes | per second and server core | 4,679 (4,444) | 2,487 (2,287) | 1.88 | |
| forward-1 | One bulk TCP connection through agent and gateway | Gbit/s per gateway core | 8.14 (7.04) | | | |
| | | Gbit/s | 5.48 (4.79) | | | |
| forward-5000 | 5,000 TCP connections, a record every 100 ms | gateway µs per record | 14.8 (16.4) | | | |
| | | gateway KiB per connection | 7.12 (7.48) | | | |
| | | agent CPU, % of a core | 69 (70) | | | |
| | | agent MiB | 31.6 (31.9) | | | |
| agent | One vehicle: 75 flows, 5 Mbit/s, 4 links | agent CPU, % of a core | 4.2 (4.4) | | | 5 |
| | | agent MiB | 18.5 (18.5) | | | 32 |
| idle | 1,000,000 idle connections of 4 paths on 8 workers; runs of 20 s, on three machines | KiB per connection | 6.71 (6.73) | | | 10 KiB |
| | | server cores | 0.47 (0.63) | | | |

In S1, S2 and forward-5000, one connection in twenty is six times as busy as the others. S1 and S2 use six server workers and
75 connections for each vehicle, which share its links; with one, a connection takes about twice the memory. Memory per connection is the growth of the server's resident memory, and includes the
receiving application's task and buffer. Three results lie on either side of their target, depending on the machine and its
load: S1 between 9.8 and 10.1 KiB, S3's ratio between 1.9 and 2.4, and the agent's CPU between 3.2 and 7.4%. Forwarded UDP video costs it more.
Each S4 handshake comes from a new endpoint, carries one record and is closed. TLS, which both stacks share, takes
over two thirds of its time.

## Resumable streams

The longest stall in seconds of a `standard` stream, as the median and the worst of 100 seeds in virtual time, with 1% loss.
An *isolated* gateway answers the vehicle, but does not reach the accepting process. Without loss, every case is within the bound.

| RTT; bound | Fault | Steady flow | Idle, then a downlink message |
| --- | --- | --- | --- |
| 30 ms; 1.09 | Crash | 0.32; 0.37 | 0.56; 0.88 |
| | Isolation | 0.46; 0.73 | 0.58; 0.83 |
| 250 ms; 1.75 | Crash | 0.76; **1.93** | 1.10; **1.94** |
| | Isolation | 0.92; 1.63 | 1.16; **2.11** |
| 650 ms; 2.95 | Crash | 2.42; **4.37** | 2.39; **3.76** |
| | Isolation | 2.13; **3.61** | 2.17; **3.50** |

```sh
cargo test -p trenza-proto --test protocol print_stalls -- --ignored --nocapture
```

These figures are of commit 6fe6360 or an earlier one.

`scenarios/node_faults.toml` runs 2,400 vehicles on the library through two pauses and a crash. The monitor's age covers the whole run, and its goals are 50, 120 and 250 ms.

| Run | Hedging | p99 | p99.9 | p99.99 | Radio MB for each vehicle | Redundant payload |
| --- | --- | --- | --- | --- | --- | --- |
| `--simulate` | Delayed | 24 | 57 | 145 | 84.1 | 1.9% |
| `--scale 0.6 --tun`, once, on a 32-vCPU AMD EPYC virtual machine | Delayed | 45 | 97 | 156 | | 1.9% |
| `--simulate --scale 0.05` | Delayed | 24 | 62 | 150 | 85.1 | 1.8% |
| The same | Permanent | 23 | 26 | 37 | 88.8 | 4.5% |

The run on real sockets missed one goal: its slowest monitor was back 557 ms after the crash, against 400.
At scale 0.6 without a fault, the nodes take 6.0 cores with plain streams, 6.3 with
`Delayed` and 7.4 with `Permanent`, which also doubles what the gateways and the connector spend on feeds.

The worst age in ms of each run, over five seeds. The goal is 200 ms, and 100 ms for the upgrade.

| Case | Run | Uplink | Downlink |
| --- | --- | --- | --- |
| `g1_gateway_crash`, `g2_gateway_pause` | `scenarios/cases/NAME.toml --simulate`, 18 feeds each way | 152 to 173 | 142 to 147 |
| | The same with `NAME_busy` | 152 to 173 | 142 to 161 |
| | `scenarios/programs/NAME.toml --programs`, three at once on 8 vCPUs | 158 to 190, and once **205** | 122 to 149 |
| `g3_rolling_upgrade` | Simulated | 52 to 95 | 71 to 80 |
| | Simulated, busy | 38 to 72 | 50 to 89 |
| | Programs | 41 to 84 | 35 to 40 |

## Congestion controllers

One sender runs an upload and a 50 packet/s feed, through a queue of 2 s, in virtual time. A cell gives the share of the deliverable rate, and the feed's queueing delay in ms at the median and p99.9,
as the median of five seeds of `cargo run -p trenza-proto --example compare_congestion`. The journal has further links, recorded traces and policers.

| Link | `Model` | `MaxFilter` | `Cubic` |
| --- | --- | --- | --- |
| 10 Mbit/s, 30 ms | 99.9%; 3.7, 5.1 | 100.0%; 8.0, 16 | 100.0%; 1,820, 2,000 |
| 10 Mbit/s, 60 ms, 3% loss | 99.8%; 3.3, 5.1 | 100.0%; 34, 79 | 10.3%; 0.5, 2.1 |
| 50 Mbit/s, 650 ms, 1% loss | 99.9%; 2.4, 3.8 | 99.2%; 38, 196 | 0.4%; 0.5, 96 |
| 256 kbit/s, 650 ms, 3% loss, 30 ms jitter | 98.3%; 55, 64 | 100.0%; 514, 1,026 | 28.3%; 18, 42 |
| The 2 s after a rise from 2 to 10 Mbit/s | 88.3%; 3.7, 18 | 29.2%; 0.6, 2.1 | 99.3%; 319, 382 |
| 10 Mbit/s, beside a CUBIC flow in a queue of 200 ms | 19%; 147, 199 (`Competitive`: 50%) | 60%; 184, 200 | 62%; 175, 199 |

## A NAT's reboot at full size

`trenza-lab run scenarios/nat_reboot.toml --tun` rebinds 40,000 vehicles twice. Three alternating runs of release builds, on 32 idle vCPUs of an AMD EPYC:

| Release | Stalls | Packets a second received | Gateways' cores | Gateways' memory, MiB |
| --- | --- | --- | --- | --- |
| 0.2, without a standby | 0 | 301,000 | 4.6 to 4.9 | 827 |
| 0.5 | 0 | 334,000 | 6.4 to 7.0 | 1,925 |

With the gateways limited to 8 vCPUs, one run did not recover from the first rebinding. Uploads yield, but feeds cannot, so leave gateways more than a quarter of spare CPU time.

## The gateway's cost

### Measured

265 vehicles on two gateways of one worker each, with the load generator and the services on the same 32-vCPU AMD EPYC virtual machine.
The ranges cover three alternating runs, with the scenario cut to 24 s. Two of the current version's runs were invalid.

```sh
trenza-lab run scenarios/programs/cost.toml --programs --scale 0.11 --node-count 2 --workers 1
```

| Gateways | Cores | Thousandths of a core for each vehicle | MiB | Monitor age p99.9, ms |
| --- | --- | --- | --- | --- |
| Release 0.4 | 1.47 to 1.72 | 5.5 to 6.5 | 289 to 292 | 42 |
| Current | 1.62 to 1.83 | 6.1 to 6.9 | 327 to 339 | 41 |

That extrapolates to 15 to 17 cores for 2,400 vehicles, without connectors, so **the goal of 9 is missed**.

### The floor

```sh
cargo run --release -p trenza-cli --example cost_floor
```

This program makes only the system calls, and runs the cipher and the hash. The ranges cover seven 8-vCPU AMD EPYC virtual machines, with a development build.

| Operation | Each second, for a vehicle | µs each | Thousandths of a core |
| --- | --- | --- | --- |
| Receive a packet | 570 | 0.9 to 1.7 | 0.52 to 0.94 |
| Decrypt it | 570 | 0.2 to 0.4 | 0.14 to 0.23 |
| Send a message of acknowledgments | about 70 | 5 to 8 | 0.37 to 0.55 |
| Write a monitor sample | 50 | 9 to 17 | 0.44 to 0.83 |
| Write a status message | 18 | 15 to 29 | 0.27 to 0.53 |
| Send a video frame | 24 | 9 to 19 | 0.22 to 0.45 |
| Hash and store 256 KiB | 1.3 | 285 to 434 | 0.38 to 0.58 |
| All | | | 2.4 to 4.1 |

On loopback, a write includes the receiver's network stack and its wake-up, which are about a fifth of the gateway's time.
A worker writes to services in the round in which it has received the bytes, and wakes a stream's task only if its socket is full or the stream ends.

## The emulator

Ranges of three runs on a shared 32-vCPU AMD EPYC virtual machine.

| Measurement | Result | Command |
| --- | --- | --- |
| Model, for each packet, with 100, 10,000 and 100,000 links | 0.15-0.23, 0.7-1.2 and 1.0-1.1 us | `cargo run --release -p trenza-emulator --example link_cost` |
| Memory of a link | 1.6 KB, plus its packets | the same |
| Relay's delay error at 1,000 to 50,000 packets/s | median 0.08-0.16 ms, p99 0.16-0.63 ms | `cargo run --release -p trenza-emulator --example relay_timing` |

## Resets after a crash

With 3% loss on every link, the crash tests see both ends of every forwarded connection reset after about these times (they print
them with `--show-output`):

| Event | Reset |
| --- | --- |
| The gateway restarts with its state directory | 0.1 to 0.4 s after the restart |
| The only gateway restarts without it | 7 s after the restart |
| The gateway dies and another is listed | 3 s after the kill, including the new connection |
| The agent restarts, with or without its state directory | 5 to 8 s after the restart |

## The agent's CPU time and memory

On an 8-core AMD EPYC virtual machine that also runs the gateway; the ranges cover three runs. With five connections
on four emulated links at 3% loss:

| Load | CPU, of one core | Peak memory |
| --- | --- | --- |
| Idle | 0.6 to 0.7% | 18 MiB |
| A monitor feed each way and 1 Mbit/s of video | 4.6 to 6.3% | 19 MiB |
| The same and an upload at 18 Mbit/s | 12 to 18% | 19 MiB |

On loopback, first with one message at a time and then with every connection sending:

| Open TCP connections | Connect | Round trip | Peak memory: agent, gateway | All sending | Agent's peak memory then |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 to 5 ms | 0.3 to 0.7 ms | 16 and 23 MiB | 461 to 565 MB/s | 27 MiB |
| 5,000 | 0.3 to 0.6 ms each | 0.3 to 0.6 ms | 30 and 38 MiB | 91 to 215 MB/s | 76 MiB |

One UDP source gets 112,000 to 139,000 datagrams of 100 bytes a second, or 98,000 to 134,000 of 1,316 bytes.

```sh
cargo test --release -p trenza-cli --test processes resources -- --ignored --nocapture --test-threads 1
```

Design: [relay-cost.md](relay-cost.md).

## An idle vehicle's traffic

A backup link on standby carries one probe and its answer every 25 s. With IP headers, that was 1.3 kB in
200 s, or 17 MB a month. With three gateways, an idle vehicle's two modems together carry under 700 MB a month at up to 1% loss. With 75 idle connections and the standby connection to a second gateway, the backup carries
26 MB a month (`trenza-lab run scenarios/idle_day.toml --simulate`). A regular link with over half the RTT of a satellite backup is probed about twice as often, so that its random loss does not end the standby.

Design: [idle-standby.md](idle-standby.md).

## The sizing rules

For the traffic of `peak`, 5 Mbit/s and 75 connections a vehicle, give a gateway **one core for every 100 vehicles, and 1.5 MiB and 80 file descriptors for each**, counting the most
vehicles that it will hold. That is 1.5 times the mean when one of three nodes fails. Agents return to a restarted node within 45 s, so
wait that long between the steps of a rolling restart. Open connections to services without a connector do not return, and can leave up to 2.5 times the mean on the first node.

| 2,400 vehicles | Most on one node | Each node |
| --- | --- | --- |
| 3 nodes, sized for a failure | 1,200 | 12 cores, 2 GiB |
| 12 nodes, sized for a rolling restart | 500 | 5 cores, 1 GiB |

Gateways took one core for 115 vehicles at 100 vehicles a node, and for 150 at 160; larger nodes are an extrapolation. Add 45 MiB for each process. A server that uses the library
needs [about 60% of that CPU time](earlier-lab-runs.md). The gateway's cost has a breakdown. A busy worker admits about 1,000 QUIC connections a second.

Give a connector **one worker, with a core of its own, for every 250 feeds** of 50 samples a second. It takes under half of that, and the kernel's loopback path a tenth more. With one worker for 600 feeds, every feed falls behind.

Design: [gateway-cost.md](gateway-cost.md).

## The feed's age at a gateway's fault

The worst age in ms of a monitor's samples (200 bytes every 20 ms, on TCP) towards the service and towards the vehicle, over 10 runs on release 0.3.
Three gateways serve two links of 10 Mbit/s, 30 and 60 ms RTT and 1% loss, beside an upload, on an 8-vCPU virtual machine.

| Fault of the vehicle's gateway | Default | With over 512 connections on a worker | With `hedging = "permanent"` |
| --- | --- | --- | --- |
| None | 40; 69 | 39; 33 | 27; 31 |
| SIGKILL | 154; 115 | 158; 119 | 35; 31 |
| SIGSTOP for 6 s | 150; 129 | 154; 114 | 34; 31 |
| SIGTERM and restart of each | 49; 34 | 68; 34 | 40; 34 |

```sh
cargo test --release -p trenza-cli --test processes connector::ages -- --ignored --nocapture
```

Design: [connector.md](connector.md).

## A connector's cost

For the monitors and commands of 2,400 vehicles, 122,000 messages a second, a connector takes **2.6 to 2.7 cores and 130 MiB**, against a goal of 2 cores. Over half is the kernel's, mostly one TCP write for each sample.
The gateways take 3.4 cores, and the p99.9 age is 43 ms, both as with direct services. These are three runs on a 32-vCPU AMD EPYC virtual machine, before release 0.3. Deployment has the sizing rule.

```sh
sed -E 's/^traffic = .*/traffic = ["monitor","command"]/; s/^connection_count = .*/connection_count = 2/; /video_on_time/d' \
    scenarios/programs/cost.toml > monitors.toml
trenza-lab run monitors.toml --programs --workers 3 --threads 18    # and with --connector-classes, for direct services
```

Design: [connector.md](connector.md).

## Failover between connectors

The longest gap of any of 20 vehicles with two modems (30 and 60 ms RTT, 1% loss), when half of eight gateways and one of two connectors fall silent together. The feed's client reconnects 0.2 s after its reset.

| `failover_timeout_ms` | TCP feed | UDP video |
| --- | --- | --- |
| 2,000 | 2.4 s | 2.3 s |
| 600 | 1.0 s | 0.9 s |

The tests `connector::failover` hold one vehicle to 3 s, and to the bound with 600.

| The gateway sees | The vehicle's reset |
| --- | --- |
| Silence, ICMP errors and the TCP connection's end | After 0.3 s and 1.5 round trips: 0.4 s on a modem and 1.2 s on satellite |
| Silence and ICMP errors, with the TCP connection open | None. It counts as silence |
| Silence and ICMP errors, with the TCP port blocked | After 0.5 s and about two round trips for each of up to eleven gateways, unless one hears the connector |
| A new process at the address | At once. The gateway finds it within 5 s even without the state directory |

Design: [connector-failover.md](connector-failover.md).

## A feed beside transfers between sites

| A feed beside four transfers, on 20 ms and 20 Mbit/s with a queue of 200 ms | Median age | p99 | Transfers |
| --- | --- | --- | --- |
| One site, or none named | 201 to 207 ms | 212 to 215 | 18.5 to 18.8 Mbit/s |
| Two sites | 18 to 24 ms | 23 to 56 | 18.8 to 18.9 Mbit/s |

These are three runs in each direction, on three cores of a busy machine: `cargo test -p trenza-cli --test processes print_ages_between_sites -- --ignored --nocapture`.

Design: [links-between-sites.md](links-between-sites.md).

## A connector's upgrade in place

The streams stand still for 50 to 90 ms under 900 feeds, on a 32-vCPU AMD EPYC virtual machine.
The worst age was 212 ms, and 206 and 264 ms in two runs whose load generator lagged. It is about 400 ms through gateways that do not redial at once, as those of release 0.4.

```sh
trenza-lab run scenarios/programs/connector_upgrade.toml --programs --workers 4 --threads 12 --directory run &
sleep 24; kill -USR2 "$(cat run/connector-0/pid)"; wait
```

Design: [connector-upgrade-in-place.md](connector-upgrade-in-place.md).

## Weak links

The monitor's p99.9 age beside a satellite backup of 256 kbit/s, 650 ms and 1% loss, in virtual time, on release 0.3 or earlier:

| Case | Age |
| --- | --- |
| The last modem at 48 or 128 kbit/s | 590 to 680 ms |
| The same with 40% loss, or an RTT of 6 s | 460 to 840 ms |
| The worst of the sweep's 40 cases | 980 ms; 96 ms beside a working modem |

```sh
target/release/trenza-lab run scenarios/weak_links.toml --simulate --seed 1
target/release/trenza-lab sweep-weak-links
```

Through the programs (`programs/w1_slow_link.toml`, five seeds), the median age at 48 kbit/s was at most 383 ms, and the worst 640 ms.

- Without a backup, what was queued before a fall of the rate drains first. At 96 kbit/s, a 64 kbit/s feed beside 74 other flows does not catch up.
- Other classes can pass promise 3's bound around a weak period.
- A downlink feed is seconds late if the idle backup's NAT mapping has just changed.

Design: [weak-link-control.md](weak-link-control.md).

## An encoder that follows the available rate

When a link of 50 ms falls from 6 to 1 Mbit/s, every frame from 3 s later arrived within 500 ms, with a p95 of 85 ms, at about 550 kbit/s (one run of `cargo test --test processes video_rate -- --nocapture`). After a fall to 300 kbit/s, at most 40% did, with the encoder at its floor of 100 kbit/s.

Design: [link-costs.md](link-costs.md).

## The IP tunnel

These figures are from network namespaces on a busy 32-vCPU AMD EPYC virtual machine. Two emulated links have RTTs of 30 and 60 ms and queues of 200 ms; rates include IP headers.
Senders use CUBIC. The feed is 200 bytes every 20 ms in `realtime`, and transfers are `bulk`. The tunnel has the median and the worst of five seeds; forwards to direct services have one or two runs.

| Case | Each link | Tunnel | Worst | Forwards |
| --- | --- | --- | --- | --- |
| The feed's worst age when the faster link fails, ms | 10 Mbit/s, 1% loss | 55 | 60 | 52 |
| The feed's p99.9 age in ms, at an upload's Mbit/s | 10 Mbit/s, 3% loss | 45.6 at 17.26 | 56; 17.22 | 46 to 65 at 17.6 to 17.8 |
| The same without any rule | | 107 at 17.7 | 120; 17.7 | |
| One transfer's share of both links, up; down | 20 Mbit/s | 93%; 92% | 93%; 89.5% | 95%; 94% |
| | 20 Mbit/s, 3% loss | 89%; 88% | 86%; 87% | 92%; 91% |
| Voice packets lost or over 150 ms old, beside an upload, when a link fails | 10 Mbit/s, 3% loss | 0 | 0 | 0 |

With 10 Mbit/s and 3% loss on each link, over three seeds or more:

| Case | Tunnel | Forwards |
| --- | --- | --- |
| An upload with BBR, Mbit/s | 14.1 to 16.2 | |
| 200 uploads or downloads, Mbit/s | 17.9 to 18.5, with a median RTT of 0.5 s; 14.6 when short of CPU | 17.6 |
| A connection with a 10 kB response, median ms | 79 to 100, since its handshake crosses the link | 45 |
| A DNS query, median ms | 34 to 42 | 35 |

On veth links, one flow reaches 0.85 to 0.9 Gbit/s, and a core of the gateway and the connector together carries 1.4 Gbit/s. A direct forward carries 4.7 to 7.2.

Design: [tunnel.md](tunnel.md).

## Time and memory of uploads

Seconds over loopback with release 0.4, on 8-vCPU AMD EPYC virtual machines, with the directory on a new ext4 file system
and SeaweedFS in memory. A range covers three runs. The spool's times include writing the files.

| Files | Sender | Directory | S3 |
| --- | --- | --- | --- |
| 10,000 of 4 KiB | `trenza send` | 3.4 to 4.0 | 2.5 |
| | The spool | 7.4 to 7.5 | 5.2 |
| One of 500 MB | `trenza send` | 2.6 | 4.6 |
| | The spool | 3.3 | 7.4 |

On two cores, the agent takes 31 to 34 MiB for the 10,000 spooled files, of which 14 to 16 are mapped code.

```sh
cargo test --release -p trenza-cli --test processes -- --ignored --nocapture --test-threads 1 resources::
cargo test -p trenza-cli --test processes power_loss -- --ignored      # needs root for a loop device
```

On 8-vCPU AMD EPYC virtual machines, 200 agents sent 800 files of 4 MB at 1.6 Mbit/s each to a directory, beside 16 monitor feeds, through a gateway with two workers on two cores:

| Gateway's CPU time for each MiB | Of that, the store's threads | Gateway's peak memory | Feeds' p99.9 age |
| --- | --- | --- | --- |
| 6.5 to 9.1 ms | 2.4 to 3.3 ms | 190 to 201 MiB | 18 to 67 ms |

With 100 ms added to each request, a 128 MiB file reached SeaweedFS at 35 MiB/s.

```sh
cargo test --release -p trenza-cli --test processes -- --ignored --nocapture --test-threads 1 uploads::cost s3_requests
```

Design: [upload-store.md](upload-store.md).

## Bursts and floods

When one QUIC connection has over 128 streams, they run 32 at a time between the worker's other tasks. While datagrams
wait in its socket, a worker sends at most 5,000 Retry, refusal and Version Negotiation packets a second, and drops the other
packets that need one. During a flood, a vehicle without an address token may therefore need several attempts to connect.

| Load on the worker | Worst age of another vehicle's feed |
| --- | --- |
| None | 3 ms |
| A vehicle opens 8,192 connections | 9 ms |
| It sends on all of them at once | 5 ms |
| It loses them all at once | 2 ms |
| 150,000 Initial packets a second with a valid ClientHello | 11 ms; the median rises from 0.8 to 1.8 ms, as under any steady flow |

This is one run on loopback, on an 8-vCPU AMD EPYC virtual machine:

```sh
ulimit -n 20000; cargo test --release -p trenza-cli --test processes overload:: -- --ignored --nocapture --test-threads 1
```

Design: [gateway-isolation.md](gateway-isolation.md).

## The fleet view and its events

With 8,000 vehicles (11 MB), the 19 peers of a node that starts without state
send 56 MB in its first 25 s, and its memory peaks at 84 MiB. A 0.4 peer sends and gets the whole table on each connection.

The view of 2,400 vehicles costs three gateways 0.12 cores (0.09 to 0.26) and 60 MiB in all, without heartbeats and control streams. That is the median of six alternating pairs of
`trenza-lab run scenarios/programs/fleet_view.toml --programs --workers 2`, with and without that work in the build, with release 0.3 or earlier on 8-vCPU AMD EPYC virtual machines.
On a 32-core one, Chromium loaded that fleet's page in 0.3 s; a refresh is 150 kB and takes 9 ms.

A new gateway copies the history from its peers: 800,000 events of 8,000 vehicles (113 MiB) took about 40 s, 26 s of CPU time and 4.8 GiB of disk writes in a development build.

Design: [fleet-view-in-large-clusters.md](fleet-view-in-large-clusters.md).

## Enrolment

8,000 enrolments, 64 at a time, took 10 s with the server and its clients on three shared cores (`cargo test --test processes eight_thousand -- --nocapture`).

Design: [certificate-server.md](certificate-server.md).
