# Gateways on separate machines

## Problem

Every load test ran on one machine, where the lab controls all processes and clocks. Nothing had shown that the promises hold
with a real network, a power loss, a partition or a rolling restart at full size, and the lab's vehicles ignored a draining node.

## Design of the test

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who causes node faults | The operator. The scenario lists them, and the checker moves each to the observed silence | Deriving outages from silence alone, which would excuse a node that hangs. An agent on each host that runs commands |
| Reads of a killed node | One `write` for each read, before its receipt leaves | Batches, which lose the evidence for receipts. A sync for each receipt, at 60,000 a second |
| NAT addresses | A socket for each mapping | Source addresses that the host does not own |

## Runs

Virtual machines whose traffic passes through tunnels on their own cores. At an MTU of 1,500 one carries about
200,000 packets a second one way with nothing else to do. All runs have 180,000 connections. Run 6 had 657,751 stalls past the bound and 101,857 unexpected closes.

| Run | Nodes | Traffic | Outcome |
| --- | --- | --- | --- |
| 1 | 12 of 4 vCPUs, drained 5 s apart | 560,000 packets/s | 169,516 stalls past the bound and 71,496 closes, all from the rolling restart on. Hosts were 75% busy before any fault. The lab node also listed its connections ten times a second while draining, which takes a worker's lock for each |
| 2 | 12 of 8 vCPUs, a counter instead of the list | The same | 10,864 stalls and 2,069 closes, once nodes held over 30,000 connections. Each drain overflowed the interface's send queue, by up to 43,000 packets |
| 3 | 2, and a third added before the faults | Status every 4 s; 70,000 packets/s into each | After the power loss the fleet sent 440,000 packets/s instead of 140,000 and never recovered |
| 4 | 3, and a fourth added after the faults; paced drain | Status every 20 s | The power loss passed. After the partition one node stayed at 4.0 cores for 80 s and dropped 8 million packets |
| 5 | 12 of 8 vCPUs, paced drain, 12 s apart | 420,000 packets/s | Every promise held |
| 6 | As run 4, with timers that wait for the backlog | The same | Failed again, with 2.2 million drops instead of 7.9. The slowest node went on admitting 1,000 connections a second at 4.0 cores, and never caught up |

Between the runs I lowered the traffic to what the network carries at the busiest node, and spaced the restarts so that they do not overlap. The checks
did not change, except that the goal for all reconnects leaves out status flows that send every 20 s. So runs 2 and 5 do not show the paced drain's gain alone.
The first 3-node run, on 4 vCPUs, saturated its hosts and was not checked.

No run had a wrong byte or lost saved data. Run 4 and one capacity run reported false receipts; the 20 largest of each were in the last 31 ms of the run. The node's clock was ahead, and the checker had cut off
its reads at the end. It now keeps them for 200 ms more.

## An overloaded worker stays overloaded

This and the next section are first attempts. `overload.md` has the solution, which removed the waiting timers again.

Run 4 reproduces on one machine: two nodes with one worker each, and one crashes. The profile of the survivor showed `Connection::update` and `settle` at
the top, not handshakes. Acknowledgments waited in the socket, so packets looked overdue. Links became suspect, each change of
health reviewed 75 connections, and that work kept the socket full.

Each option ran beside the unchanged code on the same host, in a build with debug assertions. Whether a run collapses is nearly random near the limit.

| Option | 54,000 connections: collapsed | 72,000: socket drops, against the unchanged code |
| --- | --- | --- |
| Unchanged | 4 of 9 | |
| No handshakes after 10 ms of backlog | 1 of 1 | 68,000 against 29,000 |
| Socket buffer of 1 MiB instead of 8 | 1 of 1 | 1,148,000 against 1,123,000 |
| Links never become suspect during overload | 0 of 1 | 97,000 against 753,000 |
| **Timers wait until the socket is drained, at most 250 ms** | 0 of 1 | 0 against 46,000 |
| That, combined with others | 0 of 5 | 0 to 30,000 against 401,000 to 1,585,000 |

My first guess, handshakes, was wrong. I kept only the timers, because ignoring suspect links would hide real link failures on a busy node.
At 72,000 connections most runs still had stalls, with the load generator at its limit too. The only two without any combined the timers with ignoring suspect links.

Run 6 shows that the timers are not enough. What I would try next: a worker that stays overloaded refuses handshakes, so that vehicles go to another node
(one was at a third of that node's load), and a link's change of health reviews only connections that have something to send.

## Packets multiply under loss

Run 3 had a second cause, on the vehicles' side. In simulation, with 73 status flows and loss on every link:

| Loss | 0.5% | 10% | 30% | 60% |
| --- | --- | --- | --- | --- |
| Packets that a vehicle sends | 1 | 1.5 | 2.8 | 5.3 |
| Packets that reach the node | 1 | 1.4 | 2.0 | 2.1 |
| Packets that the node sends | 1 | 2.0 | 4.3 | 8.8 |

The controller ignores random loss, and these flows never fill a window, so nothing slows their probes and rescues. A bottleneck that counts packets, with less
than twice the normal rate to spare, has a stable congested state. The manual gives that as a sizing rule.

## Returning to the first-ranked node

After the rolling restart of run 5, the first node held 31,725 connections and the last two none. A vehicle could return to its first choice. But the agent
keeps open TCP connections where they are, so its monitor feed would stay on one node while uploads go to another, and the two would no longer
share a link's queue. That costs more than the spare capacity does.

So the application decides. A vehicle returns only if it has marked all its connections as movable, and then replaces each as in a drain. The lab's vehicles do. The agent
does not: a TCP connection cannot move, and a UDP flow that moves may lose a reply, which a deliberate move should not risk.

## Reviewing only waiting connections

A link that turned suspect or healthy made a worker visit all 75 of its connections. It now visits only those that wait to send.
On one worker that takes over a crashed node's vehicles, one run each on 8-vCPU machines of unequal speed:

| Connections | Stalls past the bound before | After |
| --- | --- | --- |
| 63,000 (two machines) | 0, 0 | 0, 0 |
| 81,000 | 0, 8,289 | 0, 0 |
| 99,000 | 18,543, 7,305 | 17,013, 13,424 |

Five of the six earlier runs and one of the later were invalid, so this shows at most a small gain. The profile of a saturated worker
with the change is flat, and includes handshakes: it keeps admitting connections that it has no time for.
