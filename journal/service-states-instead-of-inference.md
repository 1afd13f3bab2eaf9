# Service states instead of inference

**Problem.** The status guessed whether a service reads, from unread requests of successive connections and from the
pattern in which Linux releases a UDP queue. Ten expected failures showed both kinds of error: hung services that looked
timely, and a healthy push-only service that was `late` after one reconnect. To see more, the relay withheld a FIN for up
to 1 s and discarded responses before a reset. A socket lookup that missed, as with `SO_BINDTODEVICE`, counted as "all read".

**Decision.** A service has one explicit state. It is `unverified` unless a socket was seen to be read or a `health_check` passes.

| Question | Options | Choice |
| --- | --- | --- |
| How a state travels | A datagram each second, like the delay notices; a reliable stream of changes | The stream. A notice of good health would cost every vehicle a packet a second, also on a satellite link, and each gateway 2,400 from a connector. Delays change all the time and are rare, so they stay datagrams |
| What a state describes | Only the service; also each vehicle's feed | Both. With one state, one vehicle's short connection would change it for the whole fleet, and a feed that stays on a failing connector would look like one on the healthy connector beside it |
| Where `unverified` shows | A seventh vehicle state; a field | A field. A c840116 node cannot parse an unknown vehicle state, and would lose the whole poll |
| Local UDP services | Measure nothing; keep the age estimate; keep two observations | An empty queue is `reading`, and one that only grows or overflows is `blocked`. A constant backlog is `unverified`: a shared queue's length gives no age. `blocked` gives the duration of the growth, which exceeds a datagram's age if the service reads slowly |
| Moving new connections | Treat the state as a refusal; ask the next gateway first | Ask first. After a refusal the agent returns to its primary in 10 s, and would send it new connections until it had heard the state again. If every instance fails, it would also keep changing gateways |

These options were reasoned about, not built and compared.

**A mistake.** Each configuration of a service first had its own check. After a reload that removed a wrong URL, open feeds
stayed `late` under the old one. A reload that keeps the address now keeps the monitor.

**A second mistake.** New connections first moved to any instance that was not itself unhealthy, also to a stopped or absent one.
That lost 144 to 288 of 300 messages whose program had closed. Remembering refusals would still lose those of the first move, so the
other instance must now answer a SYN first. The probe resets before the handshake's last ACK, and the service accepts nothing.

**What is lost.** A hung local service whose clients reset each unread request was `late` in most cases, and is now `unverified`
until it has a `health_check`. So is a service that answers and closes without reading, which a correct HTTP server also does.
Unread requests on two open connections are a measurement; they were deleted with the rest at first, and count again.

## Other wrong answers

- **A link with an RTT of 2.8 s was healthy.** The first fix, a threshold on the smoothed RTT, failed its test. After a step from
  about 70 ms, the transport still said 68 ms, and had declared 19 failures in 30 s. Between them the link was `suspect`, which
  reports show as healthy. Three failures in 15 s now make the vehicle `degraded` too.
- **A stall across a restart of the agent counted from the restart.** The agent could store the time of its last confirmation, but that
  needs a write to flash every second, and a right clock. The gateway already has the last heartbeat, so it joins the two parts.
  The first version counted a restart of 1 s as a stall if the vehicle also changed its node, whose copy of a healthy row is up to 6 s old.
- **A feed stayed `late` for up to 13 s after a refusal,** because the next stream had to outlast the refused one. Pending connection
  attempts are measured where they are made, so that rule remains only for ICMP errors on UDP flows.
