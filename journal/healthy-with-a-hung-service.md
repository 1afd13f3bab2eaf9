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

## An attempt for a remote host

A prototype sampled `tcpi_snd_wnd` each second, and called a reader hung once 8 KiB were acknowledged while the window's right edge advanced by at most 2 KiB. It ran for 150 s on Linux 7.3, with an MTU of 1,500,
20 writes a second and nine patterns of message lengths. Each had a reader, one that stopped at 60 s, and one that never read. It noticed 1 of the 18 hung readers.

| Message length | Last window, with a reader | Stopped at 60 s | Never read |
| --- | --- | --- | --- |
| 10 bytes, as in `readiness_with_hung_remote_service` | 65,536 | 65,536 | 65,536 |
| 200 bytes | 1,050,624 | 1,050,624 | 65,536 |
| 400 bytes | 1,057,792 | 1,057,792 | 65,536 |

Even 720 kB of unread samples left the window as a reader's. The likely cause is that Linux rounds a window that it may not shrink up to its scale, here 1 KiB, so each shorter segment advances the edge.
Both services acknowledge every byte with the same window, so no rule at the sender can tell them apart. Longer segments would show it, but collecting them delays the feed, and a probe inside the stream would alter it.
A UDP receiver sends nothing in either case. Both stay open. A connector on the service's host sees the queue itself.
