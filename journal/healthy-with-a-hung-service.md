# A vehicle was healthy while its service took nothing

**Found by** independent checks of the status, by models. The vehicle was healthy and ready:
- while a service did not read, until about 4 MB of buffers were full
- for the first 8 s of a silent host, and for good if the program gave up each connection attempt after 5 s
- while a service reset each connection without reading

**Cause.** The feed's age ended at the gateway's or connector's confirmation, which precedes the service. Any new connection ended a reset.

**Fix.** The end that holds the socket samples it each second: the unacknowledged bytes and, by sock_diag(7), the unread bytes of a service on its host. It also times a pending connection attempt, across
those that the program has given up. A delay goes to the agent in a QUIC datagram, and becomes the feed's age for 2.5 s. Earlier agents and gateways ignore it.
The reset of a connection that was opened after another's reset counts like a refusal.

| Considered | Result |
| --- | --- |
| Resetting the connection | A paused reader is promised no timeout |
| Reading no more from the stream, so that the confirmation stops | A service that peeks for a whole message would wait for good |
| The advertised window | Linux keeps it constant until much of the buffer is used, and a healthy receiver's varies |
| Counting any unread byte | A service that only sends may never read the end of its request. It takes unread bytes from two samples |

**Cost.** Each second, two system calls for an idle `realtime` TCP connection and eight for an active one. A feed is `late` for up to 2.5 s after its service has caught up.

**Not covered.** A service on another host, until its receive buffer is full. That needs a receipt from the service. UDP has [its own fix](healthy-with-a-hung-udp-service.md).

**Tests.** `fleet::failed_services`, `a_feed_is_late_while_its_program_gives_up_on_a_silent_host`, and the unit tests of `agent::forward::feed` and `relay::tcp`.

An independent check, by a model, agrees about the remote host, by reasoning. A read shows on the wire only in the advertised window, and a receiver may keep that
constant or withhold small updates (RFC 9293 section 3.8.6.2.2), so at a feed's rate neither a moving nor a fixed right edge proves anything.
