# The final check of release 0.5

## Problem

The lab checks the promises with its own workload and checker. This check looks only at what programs write to and read from their sockets, through the
shipped daemons, while links and nodes fail. It shares no code with the lab except the link emulator, and its scripts are not in the repository. [The recorder](load-recorder.md) now repeats its method.

## Method

One machine runs four agents, four gateways and two connectors in two sites, with one directory store. Each agent and connector has a network namespace.
`trenza emulate` gives each vehicle two modems (30 to 150 ms, up to 5% loss, 8 and 4 Mbit/s), and three of them a satellite backup (650 ms, 1 Mbit/s).
Two vehicles start with link costs.

One process plays every client and service, and records each write, read, end of file, reset, datagram and receipt with a checksum. The first vehicle opens four times
as many connections as the last. The load has feeds in both directions, requests, aborts, slow readers, idle connections, transfers, UDP, and messages of
clients that write and close. These go through connectors and to direct services. Feeds, requests, transfers and UDP also go through the tunnel, and files through the spool and `trenza send`.

| Target | Faults, in concurrent random loops |
| --- | --- |
| Links | A black hole in either or both directions, a stall, a restart, a rebinding, or an outage of all for 3 to 40 s |
| Gateways | SIGKILL, SIGTERM or SIGSTOP for up to 24 s; a cut from the vehicles or a connector; a restart with the same, an empty or an old state directory |
| Connectors | The same signals and state directories, and SIGUSR2 |
| Agents | The same signals and state directories on two vehicles; SIGHUP with changed costs, forwards and tunnel lists on all |
| A site | All its processes are killed, paused or isolated, or the sites are partitioned, for 4 to 16 s |

A checker then compares the record with the promises. A wait counts only while a link, a gateway and the flow's connector work, and its clock restarts at each
fault that concerns the vehicle. The recorder's own lag is subtracted. The checker reported each of 13 defects that were planted in a record.

The counts are of 12 runs with 120 s of faults each: four with links and gateways, four with everything but outages, and four with everything. Six are of c9e8c175, and
six of d74a6d91, which has the same product code. They are development builds on five cores of a busy 32-vCPU virtual machine, three runs at a time. The recorder lagged by up to 0.4 s.

The runs had 763 link faults, 28 site faults and 433 reloads. Including those of the site faults, gateways got 115 signals, connectors 58 and agents 72.

## Promises and results

| Promise | Checked | Failures |
| --- | --- | --- |
| Bytes arrive in order, once and unaltered, and a failure is never a clean end of file | 20,898 forwarded connections with 2.5 GB; 8,614 in the tunnel with 0.67 GB | 0 |
| Nothing resumes after a crash of its agent, connector or direct gateway, and no stream reaches a service twice | The same forwarded connections | 0 |
| A connection is reset only for a documented cause; a reload, SIGUSR2 or a gateway's fault before a connector is none | 1,483 resets | 0 |
| TCP in the tunnel survives restarts of the agent and the connectors | 8,614 connections | 0 |
| A closed client's message arrives at most once and whole, or is counted, unless its agent ends | 91,419 messages. 510 were counted as dropped near a crash or a lost state directory, and 719 were undelivered when their agent ended | 0 repeated, altered or lost without a count |
| Datagrams arrive whole and at most once, and in order through forwards | 480,784 through forwards and 322,925 in the tunnel | 0 |
| Datagrams are repaired until their deadline, and dropped after it | The same | 2, see below |
| A confirmed file is in the store, at its receipt and at the end | 1,292 of 1,310 uploads. The other 18 were `trenza send` failing on a stopped or paused agent | 0 |
| No daemon panics or exits with an error, and a drain ends once it carries nothing | All processes; 13 drains | 0 |
| Delivery resumes within 1 s plus three round trips | Every wait of every flow | **303 waits**, see below |
| No amplification, and no move by spoofing | Not visible in this record. `spoofed_copy` in simulation has a ratio of 2.79 and no move | 0 |

## Failures

**Promise 3 is not kept under overlapping faults.** An incident is one vehicle within about 10 s. These stalls were not traced, apart from the notes in the last column.

| Flow | Waits | Incidents | Longest | Longest with a working modem |
| --- | --- | --- | --- | --- |
| Open `realtime`, through a connector | 2 | 2 | 3.9 s, 1.3 times the bound | 1.2 s, 1.1 times |
| Open `realtime`, direct | 1 | 1 | 1.8 s, 1.6 times | The same |
| Open `realtime`, in the tunnel | 3 | 3 | 5.9 s, 5.4 times | The same: a partition began 2 s after an outage and 1 s after a gateway's crash |
| Other open classes, through forwards | 69 | 26 | 7.1 s, 2.4 times | 2.5 s, 2.3 times |
| Other open classes, in the tunnel | 34 | 24 | 5.4 s, 1.8 times | 3.9 s, 3.6 times |
| UDP flows that changed their node | 39 | 15 | 4.9 s, 1.7 times | 3.5 s, 2.6 times |
| A new connection's first byte | 151 | 51 | 8.4 s, 7.4 times | The same: a half-closed client's request waited for the paused gateway that had it |
| The tunnel after a fault of its agent or a connector, beyond 5 s and the sender's backoff | 4 | 3 | 8.4 s | Not classified |

The checker's other reports:

- On 11 connections, bytes arrived 2.8 to 4.5 s after their writer's abort or reset, each across an outage or on satellite. Each reader then got its reset.
- After two crashes of one agent, the service's ends of ten connections were reset only 8 s after the agent was back. Both times, only satellite worked.
- One datagram arrived 13.5 s old on satellite, against a deadline of 10 s and three round trips. One was lost at the end of its connector's pause of 9 s.
- 70 of the 719 messages had a route for 4 s before their agent was killed. A site was isolated just as coverage returned, and they appear to have waited for its connector.

## Upgrade from release 0.4

Six runs replaced every process in turn under the same load, without the tunnel: four with the gateways first, and two with the agents first. Four also had link faults.

- 8,055 connections with 1.06 GB, 194,930 datagrams and 583 uploads had no wrong byte, false receipt or reset without a cause. One UDP flow waited 1.1 times the bound, on satellite.
- Without link faults, the delivered samples of feeds through connectors had a p99.9 age of 91 and 108 ms, and a maximum of 271 ms. Restarting a connector or an agent resets its connections.
- **173 of 33,441 messages were lost,** 156 within 2 s of the stop of a 0.4 agent, and 17 of a 0.4 connector. One was counted, by an agent that was already upgraded.

Each of releases 0.2, 0.3 and 0.4 also created an authority, a revocation, saved files, a partial upload and a spool, and was killed. Release 0.5 accepted the configurations, resumed
the upload, ended with all 27 files intact, and refused the revoked vehicle.

## Bugs that the check found

About 20 earlier runs and directed cases found these. Each fix was checked with the case that had shown the bug, or with new random runs.

| Bug | Found by | State |
| --- | --- | --- |
| SIGHUP of a forward's class or hedging lost a message in the accept queue, uncounted | 450 messages a second during reloads | Fixed |
| A refused file closed a listener for 2 s | The same | Fixed |
| With two connectors, no new `realtime` flow passed the tunnel while links carried only that class | A reached `monthly_limit` | Fixed |
| A connector's SIGUSR2 reset half-open tunnel connections, through an ICMP error | One connection of a random run, then a packet capture | Fixed |
| A partition reset feeds although a gateway heard their connector | Four random runs. No directed case reproduced it | Fixed; absent from every later run |
| The tunnel dropped a `realtime` segment after an outage, and TCP's timeout stalled the feed for 29 s | A random run | Fixed |
| Kept messages waited long after their gateway's return, and new ones up to 2 s behind refused ones | Random runs, and a restarting service | Fixed |
| An agent that restarted at its `monthly_limit` was never ready | A reached limit | Fixed |
| Beside a 0.4 gateway, a download takes a backup link if the cheapest link is undersized | Costs 1, 2, 3 and 50 | **Open,** without a test, which would need the old program |

Directed cases found no fault in these: costs in both directions, a limit held for six minutes, the billing day's start, `/rate`, the equal shares of forwards, 600 reloads, and
about 20 invalid files. The feed was at most 172 ms old when a gateway was killed at a reached limit. `scripts/demo` passed on a fresh clone, and the guides for a first start, the backend,
certificates and a vehicle worked as written, without systemd.

Of 178 scripts that reproduce earlier bugs on the programs, 176 pass. One uses a load balancer that hashes source addresses, which is a [known issue](../docs/known-issues.md).
In the other, a noq server's reads paused for 1,153 ms after a slow link's failure, against 1,090, in one of four trials on the busy machine. An earlier run had at most 948 ms.
The 11 for the library ran on c9e8c175, and the rest on 03fd93be, before the last changes to uploads, the tunnel and overload.

One wrong guess: two tunnel connections that were silent for over 100 s looked like lost flows. Their agent had been killed several times, and the times fit TCP's own backoff.
A directed case resumed at the sender's next retransmission.

## Not checked

Release builds, S3, IPv6, power loss, more than four vehicles, overload, and weak links, whose bound the checker cannot compute. The status and the events were read only for the count of dropped messages and for reload errors.
