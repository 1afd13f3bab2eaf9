# A TCP sender waited for its backoff after an agent's or connector's exit

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** A process ended with segments in its tunnel, or the backend sent while no connector ran. The sender had backed off by its return, and feeds waited up to 14 s.

**Cause.** The tunnel's [copies](tunnel-segment-copies.md) end with their process, and nothing told the sender that the path was back.

**Fix.** The vehicle checks a connection after its own restart, the loss of the connection's stream, or a change of connector. It sends each end a probe like a keep-alive, and their ACKs show whose bytes are missing.
That end gets 15 ICMP errors, each of which undoes one backoff in Linux (RFC 6069, `tcp_ld_RTO_revert`), and three duplicate ACKs. A new agent knows the connections from its state file and from the connectors.

| Option | Result |
| --- | --- |
| Hand the held segments to the next process | Not built. It misses crashes, and whatever is sent while no process runs. It would also put payload on the disk |
| ICMP errors during every outage | Not built. The process that ends cannot send the last ones |
| A SACK for bytes that have not arrived | Not built. It would rely on every stack to survive that |
| Errors without probes | Not built. An idle socket with `IP_RECVERR` would fail at each failover |

## What the captures showed

- **An ACK for part of a retransmission disables the errors.** Linux joins small segments when it retransmits. If the ACK of the first was lost and now arrives, it resets `icsk_retransmits` and leaves the timer as it is.
  So both ends keep the acknowledgment numbers of the last second within one segment of the latest, and errors for each precede any ACK.
- **Linux 7.3 ignores an empty segment with an old timestamp,** which a probe from the state file has. Each probe is also sent without one.
- **A probe replaced the copy of the device's last ACK,** and one flow of four then stalled. The answer now always draws that ACK.

## Result

`run_record.py --routes tunnel`, seeds 1 to 8, once each with development builds on a busy machine. These are the waits of open `realtime` flows past the bound, for any cause:

| | Waits | Runs with any | The longest of each run, in s |
| --- | --- | --- | --- |
| Before | 49 | 8 | 7.9, 7.3, 1.9, 10.1, 1.4, 4.3, 19.1, 2.8 |
| After | 36 | 7 | 3.1, 2.3, none, 3.1, 3.0, 10.4, 5.7, 4.4 |
| With the later fixes of timestamps and of a feed's copies | 37 | 7 | 5.2, 30.3, none, 3.0, 3.0, 7.2, 11.9, 2.9 |

Those that were read follow overlapping faults. Some delay UDP too, and so lie in the failover of gateways. One seed had a wait of 30 s in one of six runs before, and in three of seven after; see the last kinds below.

## Cost

A checked connection takes one probe and its answer, and 1.4 kB more if the backend has lost bytes. An unanswered probe is repeated 24 times in 12 s. A connector keeps up to 128 connections for each vehicle, until 15 minutes
after its last stream, and sends about 70 bytes for each at a restart. The state of an upgrade in place has them too, and so a new format. The agent writes its file once more for each lasting feed.

## What remains

- An outage's RTT sample raises the sender's own timeout to seconds, and no error undoes that. A loss soon after an outage, or on a flow with few segments, still waits for it.
- If the agent has crashed and the connector has ended too, nothing knows the earlier acknowledgment numbers, or any connection but those in the file.
- An ACK that has waited through an outage for a live connector precedes the errors for another that has ended meanwhile.
- An ACK that has waited can make Linux undo its timeout, after which it has left one segment that a connector had lost to the raised timeout.
- Only Linux was tested. A sender without RFC 6069 has only the duplicate ACKs.

**Tests.** `recovery.rs` of `trenza-tunnel`, `tunnel_uplink_feed_after_agent_restart`, and the checks in `tunnel_restarts.py`.
