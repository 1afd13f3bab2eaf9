# UDP requests arrived 28 s late behind port checks

**Found by** an independent check of clients and connectors, by a model. A gateway had used its quarter of the source ports, and a service's name gave another address in each answer.

**Cause.** The [listening sockets](udp-port-reuse-after-the-hold-down.md) were connected to one address and closed at each new answer, so each flow listened for 1.5 s.
It held a lock of its whole connection meanwhile, and its hold timer started only afterwards.

**Fix.**
- A socket listens unconnected, for every address, and is connected when a flow takes it. The queues belong to the process, and so outlast a reload.
- A process whose table shows few unused ports of its quarter starts listening at its start. While a new queue is under 1.5 s old, flows take such ports from other blocks.
- A listener claims its port only when it is taken. A crash loop would otherwise put 256 ports in hold-down each second.
- Each flow has its own lock, and takes its vehicle's socket permit first. The hold timer starts before the socket is opened, also on a connector.
- A socket with any queued datagram is discarded. Before, one that arrived between `bind` and `connect` of an unused port became a reply, whoever had sent it.

**A failed attempt** only left the sockets unconnected, split the lock and started the timer earlier. The first flow after each start still waited, and under a short deadline now lost its datagrams.
Tests met that because all of them used 127.0.0.1, whose table in `/dev/shm` outlives a run. Those with many flows or short deadlines now have their own source address,
and a testbed or namespace removes its tables.

**Cost.** Up to 256 sockets for each source address and service port accept one datagram from any host. That port is then chosen last but not held, since a port scan could otherwise use up the pool.
Flows still wait up to 1.5 s just after a start, after such a scan, and beyond 256 in 1.5 s. One whose wait exceeded both its deadline and 1 s dropped all that it had received meanwhile, which was [a regression](udp-timely-datagrams-dropped-at-a-slow-opening.md).

**Tests.** In `socket_addresses::port_reuse`: `flows_wait_for_no_port_check_after_a_restart_or_for_a_new_address`, `a_flow_takes_an_unused_port_of_another_block_instead_of_waiting_for_a_check`
and `a_port_check_counts_towards_the_deadline_and_no_other_senders_datagram_is_a_reply`.

The listening and its tests were later replaced by [port ownership](udp-port-ownership.md).
