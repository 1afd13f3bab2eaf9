# UDP source ports have owners

**Problem.** A used port went to any vehicle after 120 s and [1.5 s of silence](udp-port-reuse-after-the-hold-down.md). Silence proves nothing, so a late datagram could reach another vehicle.
The listening also lost data: once 8,000 flows had ended, and with them the process's quarter of the ports, 400 of 800 new flows' requests missed a deadline of 1.2 s.

**Decision.** A port belongs to its vehicle for an hour, and nothing listens. All 800 requests arrive. [The manual](../docs/forwarding.md#source-ports) has the operator's rules.
The options below were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How processes share a pool | Each new flow reads the table in `/dev/shm`, and its bound socket locks the entry | `flock`, with which a paused gateway blocks its neighbour's flows. An index in each process, which other processes' claims would outdate |
| The table's format | The earlier column of times stays, so a released process respects the ownerships. Owners follow, XORed with the time | A plain owner column: after a released process had used the port, the entry would still name the previous vehicle |
| A power loss | Each process saves its next 256 free ports in advance. After a reboot, nobody gets those for an hour | A sync before each flow, which makes feeds depend on the disk. Ports derived from the vehicle's name, which overlap at 2,400 vehicles |
| Time across a reboot | Each recorded ownership starts again | The wall clock, which may be wrong at a boot |
| A neighbour that does not return after a reboot | Each process also saves the others' ports, a second later | A shared directory, which the units cannot write |
| The share | Four guaranteed ports, and at most as many further ones as their part has left | A fixed limit: 11 ports for each of 2,400 vehicles would stop one DNS client. Half of the free ports alone: 15 busy vehicles would take all |
| Which own port comes first | The latest one past its hold-down. After a burst of 1,000, one flow a second keeps 121 ports | The oldest, which keeps all 1,000 |
| Records without owners | Open ports are held for an hour. Others keep their 120 s, and are taken last | An hour for all, which would stop an upgraded node that has used every port |

**Cost.** A gateway's whole CPU time for a new flow was 0.54 to 0.79 ms in the `dev` profile, against 0.39 to 0.54 ms in the previous release build, on three cores of a busy virtual machine.
Above 17,000 owned ports, where the share needs exact counts, it was 1.4 to 1.9 ms. With 25,000 owned ports the file had 4 MB, and a start took 0.14 s.

A released and a new gateway on one address, an upgrade after a crash, and a rollback gave 560 flows 560 different ports out of 1,000.

**Limits.** A datagram that is over an hour late has the addresses of a reply to the port's next flow.

## Replies from another port

A connected socket never sees them, so nothing could say why a TFTP client got no answer. An unconnected one would let any host fill its buffer. The socket is now connected to the service's host with port 0,
and each send names the destination. A send and a receive on loopback took 4.21 to 4.28 µs, against 3.80 to 4.16 µs (three alternating runs).

**Tests.** `relay::udp::ports`, and `tests/known_issues/test_udp.py`.

## A full state directory

A reboot lost every owner that a full disk had not saved. Refusing flows without a record would make feeds depend on a disk, and ports chosen by a hash of the vehicle's name leave a busy vehicle too few.
An empty file needs no block, so its name now records each quarter of a pool that is in use; a process prefers one quarter, so three stay free after the reboot.
The first version marked only the ephemeral range at the start, and a kill preceded its pass in 7 of 17 loaded runs. It now marks the whole quarter, and a claim creates its marker itself once saves fail.

## A read-only state directory

The markers needed an inode. They are replaced by one rule: a flow gets an ephemeral port only if the disk records it.
The first version treated a sync of over 1 s as a failure. On a busy disk, 7 of 46 tests then lost replies or missed deadlines, so a slow sync now delays a flow by 100 ms and no more.
Two boots without a writable disk start from the same state, so no choice of ports can keep them apart.

| Option for a flow without a record | Result |
| --- | --- |
| Refuse it | Not built: a feed would depend on the disk |
| A keyed function of the vehicle's name | Not built: 2,400 names collide about 100 times in 28,232 ports |
| Reserve a quarter at the start | Not built: a disk that is read-only at the start records no reservation, and a later boot cannot know of that one |
| Ports that recorded flows never use, with no replies for the first hour | Kept. The feed's direction is unaffected, and a node that has run for an hour loses nothing |
| A random source address | Kept for services in 127.0.0.0/8, the only network that every host owns. Two processes draw the same one once in 8 million times |

## A slow sync

A flow used its port after 100 ms, although the record was not durable. With the state disk frozen and a simulated power loss, a late datagram for that flow reached the next vehicle.
An ephemeral port is now used only once its record is durable. The rest of the design keeps that wait rare.

| Option | Result |
| --- | --- |
| Take an unrecorded port after 100 ms | Kept once the table is an hour old, when such a port gets its replies. Earlier, a busy disk would cost a flow its replies for an hour |
| Wait until the sync ends, or has taken 10 s | Kept for that first hour. The flow's datagrams wait until their deadline |
| Save ports when a service is configured, not at its first flow | Kept. 300 first flows exchange datagrams while the disk is frozen |
| Save 1,024 ports in advance instead of 256 | Kept: it covers every source of a forward. A reboot withholds them for an hour, up to an eighth of the pool |

## Whether a late reply can be recognized

An independent check, by a model, agrees that it cannot. All that a service must copy from a request to its reply is the pair of addresses and ports: it returns no IP identifier, TTL or option, and need not return a flow label.
The payload is opaque, and a subscription's datagrams answer no request, so neither counting nor timing separates them. Once a pair is used again, the relay's inputs are equal for a late reply and a new one.
`udp_reply_after_an_hour` shows it with four ports: after 3,700 s the second vehicle gets the first one's reply, and after 1,800 s it does not. It is expected to fail.

The longer delay is not the only lever, however, because the pairs need not be scarce. These partial fixes are not built:

| Option | Covers | Does not cover |
| --- | --- | --- |
| A new source address for each flow, from a routed IPv6 /64 | Both another vehicle and another program, without any table | IPv4 services, and hosts without such a prefix |
| A source address for each vehicle, from 127.0.0.0/8 or a routed network | Another vehicle | The same vehicle's next program; remote IPv4 services without such a network |
| Prefer a port that was never used to the vehicle's own, until half of the pool is used | Another program, for longer than 120 s on a node with few flows | Busy nodes, and each vehicle would own more ports |
