# Measurements behind the operator's guides

**Problem.** The guides quoted a measurement beside nearly every rule, from three releases and several machines. An operator had to
read past them, and they went out of date one by one.

**Decision.** The guides state only the rule. The runs are kept here with their methods, as they stood during the work on release 0.5.
Each section links to the entry that has the design.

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

## Uploads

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
