# Where the main job's time goes, before release 0.6's work on speed

The main job is the live feed: 160 bytes every 20 ms from each vehicle, through agent, gateway and connector, beside video, uploads and 73 status connections.
The links have RTTs of 30 and 60 ms, 10 and 16 ms of jitter, and 0.5 and 2% loss. A run's length is fixed, so the time that counts is a sample's age, and the time to recover.

## Runs

| Runs | Build | Size | Valid |
| --- | --- | --- | --- |
| Two of `scenarios/hosts/main_job_24.toml` | Release 0.5 (07b8125d) | 2,400 vehicles, 180,000 connections, 12 Gbit/s; 24 gateways, 4 connectors and 24 load generators on 304 vCPUs | No: the generators lagged by 13.9 and 13.3 ms, against 10. They show effects of seconds |
| Three of `scenarios/programs/main_job.toml --scale 0.125 --workers 1`, the last two without the outage | ea83b895, which adds the bug fixes | 301 vehicles, 6 gateways and a connector on 14 vCPUs of a busy Xeon host | The second: 11.8, 8.7 and 10.7 ms |

The full-size runs were made when this work was planned. All builds are release builds without PGO. No run lost, repeated or altered a byte.

## Phases

Each cell has the runs in order.

| Phase | Size | Half of the vehicles | 90% | The last | The limit, and how it is counted |
| --- | --- | --- | --- | --- | --- |
| Start: the first sample's age, ms | Full | 170, 180 | 230, 290 | 540, 3,500 | 80: two round trips and one way |
| | One machine | 148, 152, 154 | 167, 173, 211 | 305, 370, 436 | |
| A carrier's NAT reboots: worst age, ms | Full | 51, 44 | 119, 61 | 188, 153 | 30: one way on the other modem |
| | One machine | 43, 41, 39 | 61, 50, 44 | 98, 91, 87 | |
| One gateway pauses for 1.5 s: worst age of every feed, ms | Full | 45, 43 | 129, 61 | 880, 222 | 105, as in the next row |
| | One machine | 68, 41, 39 | 152, 163, 145 | 219, 206, 198 | |
| A third of the gateways crash: worst age of their feeds, ms | Full | 199, 191 | **1,438, 662** | **1,995, 1,806** | 105 with a live standby: one RTT and 60 ms to notice, and one way. 200 without: three more round trips |
| | One machine | 165, 168, 164 | 326, 326, 323 | 380, 448, 388 | |
| The same: direct connections have delivered again, s | Full | **4.9, 4.8** | 6.6, 5.3 | 8.0, 6.7 | 2.1: the verdict's 2 s, and a new stream |
| | One machine | 2.9, 3.3, 3.1 | 3.2, 3.4, 3.2 | 3.2, 3.4, 3.2 | |
| They restart: goodput afterwards | Full | **83 to 91%**, and no upload returned in 115 s | | | 100% |
| | One machine | 100%: no gateway was near its capacity | | | |
| The fleet returns from a 20 s outage: feeds are current, s | Full | **0.74, 0.93** | 1.2, 1.6 | 2.3, 2.0 | 0.12: 160 kB on both modems, and a validation |
| | One machine | 0.49 | 0.67 | 0.84 | |

## A sample's age by stage

In steady state on one machine, in the third run: 42,799 traces in 19 s. Each cell is the mean of those samples, in ms.

| Stage | Typical (45th to 55th percentile) | Slowest 1% | Slowest 0.1% |
| --- | --- | --- | --- |
| From the monitor's write until the agent has queued it | 0.3 | 0.7 | 1.2 |
| Until the agent first sends it | 0.1 | 0.4 | 0.4 |
| Until a copy reaches the gateway's socket | 19.3 | 29.5 | 27.5 |
| In that socket | 1.9 | 3.1 | 3.9 |
| Until the gateway sends it on | 0.6 | 1.9 | 8.7 |
| In the connector's socket | 0.2 | 0.7 | 1.6 |
| Until the service has read it | 0.3 | 1.8 | 8.0 |
| **All** | **22.8** | **38.1** | **51.3** |
| The limit: one way without jitter | 15 | 15 | 15 |

The links take 85% of the typical age. In the slowest 1%, the first copy was lost and the second modem's arrived, which takes 30 ms. In the slowest 0.1%, a gateway or the connector also waited for a core, I infer from their run queues below.
The 1.9 ms in the gateway's socket are its [pause between reads](worker-batching.md). The checker's ages are about 1 ms higher, because they count from the time at which a sample was due.
Its p99.9 was 51, 66 and 46 ms. At full size it was 141 and 303 ms, where plain UDP between the same hosts took 94 and 72.

## What the machines did

| In steady state | Gateways, full size | Gateways, one machine | Connectors, full size | Connector, one machine |
| --- | --- | --- | --- | --- |
| Cores | 20.4, 20.1; the floor is 5.5 | 1.96, 2.07, 1.98; the floor is 0.7 | 3.7, 3.6 | 0.52, 0.53, 0.52 |
| Of that, in the kernel: sending, receiving and files | 45% | 39% | 54% | 48% |
| A worker computes or sends | 35% of the time | 27% | 23% | 0.52 cores in all |
| It waits for a core | 16% | 14% | 23% | 0.55 cores in all |
| It waits for the disk | 0; the store's threads take 2.1 cores | 0 by design, not measured; they take 0.28 cores | 0 | |
| It waits for packets | 49% | 59% | 54% | |

## Why the last were last

**A feed that loses both gateways waits for evidence.** Six gateways hide this, since one round of echo requests reaches them all. With 24, the vehicle's debug log shows, in ms after the crash:

| Stage | Programs: worst of 100, 12 gateways killed | Simulated: 6, and 6 more after 150 ms | Simulated: a site, and a third of the other |
| --- | --- | --- | --- |
| The primary's first probe timeout | 45 | 58 | 62 |
| Echo requests to eight gateways | 280 | 58 | 62; all eight are dead |
| The reply that is used | 320 | 794; the first two repliers have died | 1,849 |
| Dial | 421 | 944 | 1,999 |
| The handshake is confirmed, and the bytes leave | 500 | 1,014 | 2,073 |
| Worst age | 531 | 1,049 | 2,097 |

There was one sweep for each silence, and at most one in 400 ms. After it, requests went to one gateway in 150 ms. A fixed 100 ms lay between reply and dial.
By the source, any report of a queue cancelled the early search, and saturated hosts report often. A living standby that had reported a queue got no hedge, which cost 679 to 821 ms in simulation.

**Direct connections wait for the verdict, and then for each other.** Its 2 s began only when the slowest link had failed (0.3 s). Then the agent dialled and asked for a session (0.2 s).
The rest is the burst in which every vehicle opens 73 connections: 0.1 s for 180 connections on each survivor, 0.3 s for 1,825, and 1.5 s for 3,720 with a saturated load generator. The lab's client adds no wait.

**After an outage, the protocol takes 0.31 s, and busy machines take the rest.** The next probe takes 50 ms, its round trip 35, four round trips of slow start 150, and the rest of the backlog 75.
Every vehicle then sends 1.75 MB in a second, of which 0.16 MB are the feed. With 100 vehicles on 4 cores, each round trip took 100 to 150 ms, and half were current after 0.74 to 0.94 s. Over half of that CPU time was the load generator's.

**After a restart at full size, slower machines had more work, beside idle ones.** Two to four survivors cut their uploads, while the restarted gateways were 15% busy.

So the typical sample is within twice the limit, and the work belongs in the tail: coordination for the first three causes, and moving work for the last.

## Method

Phases come from a dump of every sample's age, by a temporary change to the lab's checker. Threads' times come from `/proc/PID/task/TID/schedstat`.
For the stages, a temporary change logged the time at which a sample's bytes passed each point, with the kernel's timestamp for sockets. Every point chose the same 8-byte windows by their hash, one in 1,024.
A first version keyed on a frame's last 8 bytes. It missed the frames that end in a report, took their retransmissions for first transmissions, and so showed a wait of 10 to 23 ms in the agent that does not exist.
