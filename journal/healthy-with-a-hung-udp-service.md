# A vehicle was healthy while its UDP service read nothing

**Found by** an independent check of the status, by a model. `/readyz` stayed 200 for good.

**Cause.** A full UDP socket causes no ICMP error, and [the delay at a service](healthy-with-a-hung-service.md) was measured only for TCP.

**Fix.** Each active `realtime` flow reads the queue of a service on its host by sock_diag(7). All flows share that queue, so its length does not say whose datagrams wait.
The evidence is that nothing was read: the queue has grown or overflowed, and has not shrunk in 15 samples at random intervals of about 100 ms.
A queue that is merely not empty would make every busy service late, and a fixed interval could lock to a service that polls.

**Cost.** Five system calls a second for each such flow, and up to ten times as many for 1.5 s after a sample that is not empty. A service that never reads a flow's keep-alives makes it `late`, as with TCP.

**Not covered.** A service on another host, whose kernel sends the same packets, none, whether or not it reads. A service that reads [too slowly](healthy-with-a-slow-udp-service.md) or [stays behind](healthy-with-a-udp-backlog.md) needed further fixes.

**Tests.** `a_udp_feed_is_late_while_its_service_does_not_read`, and the unit tests of `service::queue_delay` and `relay::peer_socket`.

An independent check, by a model, read `readiness_with_hung_remote_udp_service`: the assertion and the workload are the same, and the former trigger is now the control, which has to pass.
