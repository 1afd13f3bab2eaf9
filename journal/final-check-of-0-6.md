# The final check of release 0.6

This is an independent check, by a model that wrote none of the release's fixes. It looks only at what clients and services write to and read from their sockets.

## Method

[The recorder](load-recorder.md) ran release builds of dde7bbfe in two sites, with two connectors, and two emulated modems and on every second vehicle a satellite link.
In every run, one gateway had half of its CPU time for about 65 s and reported that overload, and every daemon renewed a certificate that then expired.

```sh
export TRENZA=target/release/trenza
R="python3 tests/known_issues/run_record.py --renew-certificates --overload-factor 0.5 --settle-timeout-s 40 --process-faults kill stop pause signal cut power"
$R --seed 6201 --vehicle-count 44 --gateway-count 3 --duration-s 190 --output-directory 6201   # also 6202 and 6204, and 6203 with `replace` added to the faults
$R --seed 6301 --vehicle-count 40 --duration-s 200 --gap-s 20 --previous-executable RELEASE_0_5 --output-directory 6301   # also 6302
python3 tests/known_issues/summarize_records.py 620?/record.pickle
```

**The host was overloaded too.** Three runs at a time had priority on 16 cores of a 32-vCPU virtual machine, whose load average reached 70. The recorder lagged for 62 to 125 s of each run's 247 to 279 s,
by up to 1.4 s at a time. The checker subtracts that lag from each wait, so a wait can be understated, while the host's load can also cause one. The rules of safety do not depend on it.

The four fault runs had 4,012 link faults, which include 998 outages of a whole vehicle, 19 site faults and 48 refusals of a service. Gateways had 67 faults, including those of their site, connectors 41 and agents 41.

## Promises and results

| Promise | Checked in the four fault runs | Failures |
| --- | --- | --- |
| Bytes arrive in order, once and unaltered, a failure is never a clean end, and nothing resumes after a crash | 42,280 forwarded connections and 13,496 in the tunnel; 2.65 GB with the messages | 0 |
| A half-close delivers everything, also to a reader that waits | 6,021 streams with such a reader | 0 |
| A connection is reset only for a documented cause | 18,642 resets | **44** |
| A reset arrives promptly, and no data long after it | The same, and the aborts | 6 late, 2 with late data |
| A closed client's message arrives at most once and whole | 60,525 messages | 0 |
| It is lost only with a process that can have had it | 585 did not arrive | **19** lost otherwise |
| Each lost message is counted | 686 counted, which includes delivered ones in doubt | **4** beyond their forward's count |
| A backlog keeps its order unless it moves | 59,957 accepted messages | 50 were passed without a backend fault in their own wait, and 2,858 with one |
| Datagrams arrive whole and at most once, and in order through forwards | 993,752 through forwards and 515,367 in the tunnel, of 2,075,966 sent | 0 |
| Datagrams are repaired until their deadline, and dropped after it | The same | 58 gaps in the tunnel and none in a forward; 8 over 12 s old |
| No two UDP flows get one source port, and no reply reaches another flow | 3,440 ports | 0 |
| A PROXY header names the right vehicle | 46,525 connections, and the `realtime` datagrams | 0 |
| A confirmed file is in the store, at its receipt and at the end | 2,049 of 2,052 uploads. The other 3 were `trenza send` failing at a fault of its agent | 0 |
| Certificates renew, and every route works after the first ones expire | 196 daemons | 0 |
| SIGUSR2 upgrades a connector in place | 8 signals | 0 |
| No daemon panics, and a stop ends in time with exit code 0 | 26 stops. The longest took 7.3 s for an agent, 11.3 s for a gateway, and 15.3 s for a connector that waited for a message | 0 |
| Delivery resumes within 1 s plus three round trips | Every wait of every flow | **8,639 waits** |

## Waits

One incident delays many flows, and each direction counts. 7,054 of the 8,639 waits overlap the overload, during which other nodes and sites fail too. They were not traced.

| Flow | Fault runs: waits | Longest, and the most times the bound | Upgrades: waits | Longest, and the most times the bound |
| --- | --- | --- | --- | --- |
| Open `realtime` TCP, through a connector | 350 | 4.9 s, 4.5 | 8 | 2.5 s, 2.2 |
| The same, direct | 44 | 2.4 s, 2.1 | 66 | 4.0 s, 3.4 |
| The same, in the tunnel | 366 | 10.5 s, 9.5 | 26 | 2.8 s, 2.5 |
| Open `realtime` UDP, on any route | 394 | 4.5 s, 4.0 | 52 | 3.7 s, 3.2 |
| Other open flows, through forwards | 1,169 | 7.2 s, 6.5 | 1,132 | 7.1 s, 6.3 |
| Other open flows, in the tunnel | 558 | 4.8 s, 4.2 | 118 | 3.6 s, 3.1 |
| UDP flows that changed their node | 2,211 | 5.6 s, 5.1 | 583 | 6.0 s, 5.2 |
| A new connection's first byte | 1,057 | 4.5 s, 4.1 | 457 | 9.1 s, 8.0 |
| A forward's messages | 925 | 6.3 s, 5.5 | 512 | 9.1 s, 8.0 |
| The tunnel after the exit of an agent or a connector, feeds included | 1,565 | 23.6 s (a feed), 20.2 | 287 | 10.6 s, 9.4 |

The tunnel's feed that waited 10.5 s had an outage of 23 s, and no agent or connector exited near it.

| Seed | Release | Waits | Longest | Of open TCP feeds through a connector | Messages that did not arrive | The recorder's lag in all |
| --- | --- | --- | --- | --- | --- | --- |
| 6201 | 0.6 | 629 | 3.7 s | 8, up to 1.6 s | 117 | 125 s |
| 6201 | 0.5 | 1,209 | 54.2 s | 0 | 172 | 11 s |
| 6202 | 0.6 | 2,760 | 10.5 s | 90, up to 4.5 s | 90 | 74 s |
| 6202 | 0.5 | 5,280 | 43.8 s | 180, up to 5.3 s | 165 | 2 s |
| 6203 | 0.6 | 2,510 | 4.5 s | 127, up to 2.9 s | 244 | 121 s |
| 6204 | 0.6 | 2,740 | 23.6 s | 125, up to 4.9 s | 134 | 73 s |

Release 0.5 ran on a quieter host, so less was subtracted from its waits, and the counts do not show an improvement. A seed does not fix the timing of the faults either.
Its two runs lost 63 messages without an exit, had 49 resets without a cause, and 3,844 messages that a later one passed. The same seeds of 0.6 had 16, 2 and 1,343.

## Other failures

None of these has been repeated by a directed case.

| Kind | Count | What the record and the logs show |
| --- | --- | --- |
| A message was lost, and neither logged as such nor counted | 1 | Its client had been connected for 60 ms without a byte when the service refused. The agent logged `refused`, and 0.8 ms later the client wrote and closed without an error |
| Other messages beyond the count | 3 | One was written 10 ms before its agent was killed, and one 2.1 s before its agent's stop, as a connector lost power. The third appears to have been kept still when the run ended, after a site's crash and the other connector's loss of its state |
| Messages that no node can have had were dropped, and counted | 19 | 16 were a direct `realtime` forward's, through an outage of 26 s in which two gateways crashed and restarted. All were dropped at the return, with a stateless reset. Two began up to 2 s into an outage in which a site crashed, and one was not traced |
| Feeds were reset although their connector lived | 27, on 9 vehicles | All within 2 s, 13 s into a partition in which only the overloaded gateway reached that connector |
| Other resets without a cause | 17 | 10 through a connector, 3 direct, and 4 new connections in the tunnel. Most were near a site's partition or isolation. Not traced |
| A reset reached a direct service late | 6 | One vehicle's, 7.2 s after a route worked again |
| Data arrived after its writer's abort | 2 | 2.6 s later across an outage, and 8.8 s later in a site's isolation |
| A later message passed an earlier one | 50 | In the cases that were read, one message that was written as coverage returned passed up to 16 of the outage. An earlier backend fault may have moved those backlogs |
| Tunnel datagrams were lost before their deadline | 58 gaps | Up to 63 in a row. Those that were read in earlier runs followed outages, where the tunnel may drop for `congestion` |
| A datagram was over 12 s old | 8 | At most 12.5 s, after an outage or a node's pause or fault |

A lead for the 16 direct messages: the log shows them kept after a first stateless reset, and sent again 0.14 s later to another gateway, which answered with a second one. Only a stalled connection is confirmed after an outage, and its successor may be as old.
That was [fixed](message-sent-on-a-stale-successor.md) after this check, and is the only later change to the product.

## Upgrade from release 0.5

Both runs upgraded all 46 daemons in turn under the same faults, with seven site faults and 251 outages in all.

- 28,242 connections, 29,623 messages, 840,947 datagrams and 1,037 uploads had no wrong byte, repetition, wrong name or false receipt. Every upload was saved.
- **308 messages did not arrive, 150 of them beyond their forward's count.** All of the 150 were on vehicles whose agent stopped, and an agent of 0.5 does not count those that it holds. Three lost messages had a route before that stop.
  45 were lost without an exit, all before the first agent's upgrade.
- The other reports: one reset without a cause, one late reset, two connections with data up to 5.6 s after an abort, 42 datagrams of up to 16.6 s, 31 gaps in the tunnel, one UDP flow that changed its connector in a partition, and one small upload that took 9.1 s.

## Runs with fewer kinds of faults

These used a development build of 2dc7817d, without an overload. Fewer faults excuse fewer resets and losses.

| Seed | Vehicles | Faults | Result |
| --- | --- | --- | --- |
| 6105 | 12 | Links and outages | All 7,346 messages arrived, in order. No forwarded connection failed. Two waits, of up to 1.1 times the bound |
| 6106 | 12 | Also gateways | None of 1,532 connections through a connector was reset, and no open TCP feed passed the bound |
| 6107 | 12 | Links, outages, refusals, reloads and 22 upgrades in place | All 7,722 messages arrived, in order. No reset without a cause |
| 6108 | 20 | Also the loss of agents' state directories | 23 lost messages were not counted, all on two vehicles whose directory was deleted |

## Benchmarks, scripts and simulations

These were run by the release's authors, not by the independent check.

Six runs alternated on an otherwise idle 32-vCPU virtual machine. Release 0.6 is 075502bf here, which precedes the undoing of two changes and three fixes of connectors' failovers and stops.
The host withheld 422 to 888 s of CPU time from each of the last three, which are invalid. No run closed a connection or left a message undelivered.

| Run | `node_faults`, 528 vehicles: p99.9 in ms; stalls | `nat_reboot --tun`, 40,000 clients: p99.9 in ms; stalls |
| --- | --- | --- |
| Release 0.5 | 61.4; 0 | 80.4; 0 |
| Release 0.6 | 75.3; 0 | 95.3; 0 |
| Release 0.5 | 61.3; 0 | 80.7; 0 |
| Release 0.6, invalid | 122.3; 3 | 616.2; 198 |
| Release 0.5, invalid | 169.9; 0 | 3,106.3; 31,730 |
| Release 0.6, invalid | 200.2; 102 | 393.7; 3 |

The higher p99.9 of `node_faults` is [located](reconnect-burst-delays-feeds.md); that of `nat_reboot` is not traced. Neither are the stalls of the invalid runs.

On the release build of dde7bbfe:

- 307 of 315 scripts that reproduce earlier bugs on the programs pass. Six show known issues: two of an abort that reads as an end of file, a wrong clock, a late UDP reply, a silent UDP address, and a noq peer's stall of 1,091 ms against 1,090. Two meet a documented refusal.
- Twelve scenarios of the fleet hold every promise in simulation, six of them at a scale of 0.01 to 0.1.
- `explore` fails 16 of the 10,000 seeds from 1910000000, on which nothing was tuned. Release 0.5 fails 38.

`scripts/demo` passed on a fresh clone.

## Not checked

An idle host, more than 44 vehicles, separate hosts, S3, IPv6, Unix services, a disk's power loss, weak links, costs and monthly limits, revocation, outages of over 32 s, amplification and spoofing, the library, and the packages.
The status was read only for dropped messages, the overload and certificates. An agent's count includes messages in doubt, so it can hide an uncounted loss of the same forward.
