# UDP datagrams crossed vehicles outside the hold-down

**Found by** an independent check of the UDP relays, by a model. With 20 ephemeral ports, a second vehicle got the first one's datagrams 125 s after that had stopped,
or at once through a gateway with the same address and another `/dev/shm`.

**Cause.** The kernel chose a port at random among all that were not [in hold-down](udp-source-port-reuse.md). Nothing checked whether the service still sent to it.

**Fix.** The dialer chooses the port itself, with no change to the formats of its two tables.
- Unused ports come first, then those of the process's quarter, then the longest idle. At one flow a second, the first reuse comes after 7.8 hours, and later ones after about 2.
- The quarter follows from `node_id`, or a connector's port. It needs no shared state, and so survives a crash.
- A port that may have been used is connected to the service, and listens for at least 1.5 s. One that receives anything returns to the hold-down.
  A queue of 256 such sockets hides the wait, and lengthens the listening: to 4 minutes at one flow a second.

| Considered | Result |
| --- | --- |
| Keeping an ended flow's socket until it is silent | It ends with the process, costs a descriptor for each ended flow, and suppresses the ICMP errors that make services stop |
| Abstract sockets as the shared table | They vanish with their process, which is when its flows move to the neighbor |
| Reserving a port for its vehicle | The vehicle's next source would get the old one's datagrams almost surely |
| The quarter before unused ports | A single gateway would reuse its ports four times as early |

**Cost.** Up to 256 descriptors for each address of a UDP service. After a process has used its quarter, the first flow after each start waits 1.5 s, and so do flows beyond 256 in 1.5 s.
A replacement that has lost both tables meets its predecessor's ports four times as often.

**Not covered.** Ports are finite, so a service that is silent towards a port while it listens, and sends later, reaches the next flow. Without a shared table, a process that
borrows from another quarter has only the listening.

**Tests.** `socket_addresses::port_reuse`. `udp_port_reuse_after_silence` shows the rest.

An independent check, by a model, agrees by reasoning. A late datagram has the same addresses as a reply to the port's new flow, and its payload is opaque.
With shared source addresses, the only other answer is never to reuse a port, which would end a service's new flows for good after 28,232 for each source address.

## Why the rest has no fix while vehicles share source addresses

In `udp_port_reuse_after_silence`, one vehicle has had every port and the service stays silent until a second vehicle's request has left from one of them. The service then sends to that port.
In another run it sends the same bytes at the same time as a reply to the request. The gateway's inputs are equal in both runs, so it delivers both datagrams or drops both. It can only keep the port from the second vehicle:

| Option | Result |
| --- | --- |
| A port belongs to one vehicle for good | 28 vehicles that each once had their 1,024 sources would end the service for all others. The test's second vehicle gets no flow |
| A vehicle prefers its own earlier ports | It would make the case rare for small users, but not exclude it. Each vehicle would need its own listeners, and both tables an owner. Not built |
| More ports, or a longer hold-down or listening | The same two runs exist with more flows, or a longer silence |

An independent check, by a model, points out that this assumes a finite pool that vehicles share. A source address for each vehicle would exclude the case, since a late datagram could then reach only its own vehicle.
That needs an IPv6 prefix that is routed to the node, or 127.0.0.0/8 for a local service, and an assignment that outlasts restarts. It is not built, and cannot be the default for a remote IPv4 service.

A service excludes it by ending a subscription that is not renewed within 120 s, as it must behind any NAT.

The listening and its tests were later replaced by [port ownership](udp-port-ownership.md).
