# The lab runs the shipped programs

## Problem

Every fleet figure came from the library with the lab's own node. The gateway had carried at most 190 real agents, in one-off programs, at three times the library's cost.
A real agent takes about 4% of a core, so 2,400 of them, with a relay for their links, fit on no test machine.

## Design

| Question | Chosen | Rejected |
| --- | --- | --- |
| What a vehicle is | The agent's own tasks, many on one runtime, with real local sockets | The simulator's client speaking the agent's protocol: cheaper, but it would test none of the forwarding code |
| Its links | `LinkSource::Custom`, through memory | A UDP relay for all: two more system calls for each packet, and no way to take an interface down. Agent processes use it |
| A vehicle's crash | It is a process, and is killed | Cancelling an embedded agent's tasks, which are detached |
| Forwards | One for each traffic profile, as an operator would configure; `--forward-per-flow` has the other | |
| A limit of 20,000 descriptors | `run` starts the processes of `hosts` itself, so both modes share all code | A second supervisor for one machine |
| Uploads | Written to the control socket at the scenario's rate, and verified in the store | Real files, which are sent at the link's rate and double the disk traffic |

The generator takes 22 to 25 thousandths of a core for each vehicle of the peak, against 14 with the library on the same hosts. It first took 28 and lagged by 14 ms: it kept every
sent packet's buffer for a reuse that never came, and 11% of its time went to page faults.

## Judging an upload

The store reports progress once a MiB. Allowing 42 s for that, the time at 200 kbit/s, gave 48 violations in `crowded_cell`, where an upload gets far less; over TCP the same run had none.
Dropping the rule would let an upload that never resumes pass, so each 64 KiB that the agent accepts now counts as progress too. That still leaves 20 in `crowded_cell`.

## A saturated connector

With 2,400 vehicles and one connector on its own host, feeds were old without any fault. One run of each; the last is `node_faults`, and the others `cost`:

| Monitors | Gateways | Median age | p99 | Connector's cores |
| --- | --- | --- | --- | --- |
| Direct | 24 | 28 ms | 83 ms | |
| Connector, default controller | 24 | 78 ms | 559 ms | 2.44 |
| CUBIC, two runs | 24 | 197, 290 ms | 2.4, 7.2 s | 2.57, 2.50 |
| CUBIC with a window of at least 256 KiB (commit 86ec87e) | 12 | 282 ms | 4.6 s | 2.55 |

Each of the connector's four workers showed 60% in `top`, and its packets were full, so I blamed the delay-based controller on a short path with jitter. Both changes made it worse.
The constant 2.5 cores should have told me sooner. The host also had 0.9 cores of softirq time, from the loopback writes, and 0.4 of steal time, which add up to four saturated workers.
With 960 vehicles the same connector took 1.8 cores, and the median was 30 ms. On one machine, 10 workers instead of 4 took p99.9 for 2,400 feeds from 501 to 96 ms, which confirms it.

On separate hosts, 8 workers on 8 vCPUs gave 2.1 s in `node_faults`. Their load was uneven, since each gateway worker has one connection and there were only 24. `connector.md` has the solution.

## Other findings

- An attachment that is aborted before its header arrives counted as an integrity error, twice in a rolling restart of 12 nodes. The reset is explicit and routine, so the check was wrong.
- Killing the lab's node process closed its services before the gateway died, and the gateway passed the resets on. The operator now kills the gateway itself.
- Clocks drifted apart by up to 36 ms in 27 minutes. They are set before each run.
- A 30-minute run on separate hosts left an empty record of a generator. Each rebinding left a socket open, about 50 for each vehicle, beside the 170 descriptors that were budgeted. Sockets are now closed once they have been idle for the NAT's timeout, and the run completes.
- That let the kernel give a crashed vehicle's port to another, while a gateway still probed it: ten packets in 30 minutes counted as amplification with nothing received. A run now never uses a port twice.
- Uploads took 21 to 94 s to reconnect on separate hosts. Each host has a store of its own, so a file starts again on the next gateway, and `reconnect_ms` ends only when it has caught up. With one store, on one machine, it is 5.5 s. The check is unchanged.

## Where the old samples come from on separate hosts

I logged one sample in 500 at each stage of a full-size `node_faults_24`, with gateways of 4 vCPUs and two connectors. Its p99 was 144 ms and its p99.9 245 ms.

| Stage, in ms | Median | p99 | p99.9 |
| --- | --- | --- | --- |
| Application to agent | 0.3 | 2.6 | 6.4 |
| Agent to gateway, of which the emulated link takes about 20 | 27.7 | 123 | 186 |
| Gateway to connector | 4.2 | 20 | 37 |
| In the connector | 0.0 | 0.4 | 2.1 |
| Connector to service | 0.4 | 10 | 18 |

I then ran 200 vehicles on two gateways without a fault, to find what limits the second stage.

| Change | p99 | p99.9 |
| --- | --- | --- |
| None, two runs | 71, 124 ms | 179, 192 ms |
| The store in memory | 88 | 228 |
| Gateways of 8 vCPUs | 108 | 211 |

Neither guess helped. Plain UDP datagrams beside the load showed the same delay: from one generator they took 77 to 93 ms at p99 to every gateway, and from the other 3 to 8 ms. It is the tunnels and their hosts, and it varies from host to host.
More and smaller hosts, of 3 and 4 vCPUs, made the runs invalid.

One cause was the product's. At each fault but the first, up to half of a gateway's feeds were 450 to 900 ms old. Their standby's gateway had been paused earlier, and confirmed the idle connection only at the first hedge;
the answer was then late, which cost another 300 ms. Both are fixed.

Files of a tenth of the size would remove most of the traffic that separate stores add after a crash. I tried that on 199 vehicles, and kept the full size, because it lightens the scenario.
