# Failover with a peer that acknowledges on a broken path

## Problem

In the first failover test against noq 1.7, one of three links was cut, and within 200 ms all three were marked failed.
noq puts the acknowledgments of all paths on the first available one. Delivery resumed after 3 s, at the path idle
timeout that the test had configured in noq; by default it has none.

## Options

| Option | Result |
| --- | --- |
| Wait for the peer | 3 s with that timeout; by default, until the connection's idle timeout |
| Report the path with PATH_STATUS_BACKUP | Reversible, and so the first choice. Not built: noq's scheduler reads only its local status |
| Abandon a path as soon as its link fails | Not built: all links fail together, so it would close working paths |
| Challenge every failed link; abandon the one that stays silent while another answers | Acknowledgments returned 0.35 to 0.45 s after the first overdue packet, in both roles, at 15 to 25 ms RTT |

The last works because a PATH_RESPONSE must use the path of its challenge.

## Cost

An outage of about half a second on one link closes a client's path, and it opens another at once. A noq client opens none, so
two short outages on different links ended its connection. A server now challenges again 0.8 s after the first overdue packet, and abandons the path
one probe timeout later. Never abandoning is no option: noq's probes go to the broken path, so its data there is lost until then. Peers with the fleet extension move their acknowledgments themselves, and keep their paths.

## A failover test that hung

`transfer_survives_the_failure_of_two_links` timed out in about 1 of 1,000 runs, 50 at a time. Traces showed two causes.

- **PATH_ABANDON waited for the congestion window.** Only the peer's acknowledgments could open it, and they waited for that frame. In 60 s the sender wrote 1,726 stall
  probes and no other frame. The frame now also rides in challenges, which ignore the window.
- **A server with nothing to send never found the broken path**, while the client's last bytes were lost on it. It now probes a foreign client's regular paths every 200 ms
  while stream data arrives.

## Transfers in both directions

A foreign peer sends no receive times, so the queue that its CUBIC builds on the way back looks like ours. A cell gives our share of 20 Mbit/s with 200 ms queues.

| Controller | First 8 s | 40 s |
| --- | --- | --- |
| `Model` | 19% | 32% |
| `Competitive`, which takes seconds to detect the flow | 30% | 53% |
| CUBIC as soon as the peer sends a transfer and the RTT rises | 48% | 87% |
| **That, without restarting the window after CUBIC's overshoot** | 87% | 95% |
| CUBIC throughout | 98% | 99% |

A link with a feed never switches, since CUBIC would fill the queue in front of it.

Those figures are from our harness. With quinn itself and 15 MB each way, a second was still lost at the start: CUBIC began only once the return queue had formed, so each
doubling of its window took 200 ms. A cell gives the rate in the worse role, as a share of quinn's with itself.

| Controller | 20 Mbit/s, 40 ms | 50 Mbit/s, 20 ms | 20 Mbit/s, 100 ms |
| --- | --- | --- | --- |
| Commit 6558d14 | 0.47 | 0.46 | 0.52 |
| The bold row above | 0.85 | 0.72 | 0.83 |
| Starting at twice the flight, alone | | 0.71 | 0.82 |
| Starting without waiting for a queue, alone | | 0.79 | 0.93 |
| Both | | 0.87 | 0.94 |
| **Both, but only while the sender probes** | 0.98 | 0.89 | 0.89 |

The last keeps a settled sender from filling its queue when the peer's traffic builds none. The middle rows have two runs and the others three; one of the last cell's took 9.8 s instead of 7.8.

## Outages on each link in turn

`known_issue_transfer_survives_a_long_outage_and_the_failure_of_the_other_link` appears to have no fix in the server. noq-proto 1.7 declares a packet lost only after the acknowledgment of a later one on the
same path, and sends its probes on that path (`on_loss_detection_timeout`). Its scheduler ignores the peer's PATH_STATUS (`scheduling_info`). So only PATH_ABANDON releases the data on a dead
path, and promise 3 requires it within about 1 s. A server cannot tell that no data was lost there. Abandonment is final, and only a client opens paths, so the client's application has to open a replacement.

An independent check by a model, which read noq-proto 1.7.0 and ran no experiment, agrees for a client with default settings, with three qualifications.

- PATH_ABANDON is not the only release. A probe on a working path may carry another path's data (`queue_tail_loss_probe`). But that needs an otherwise idle sender and withheld
  acknowledgments, and moves two packets for each probe timeout. New data and acknowledgments still take the dead path, so it cannot keep the bound.
- noq opens paths itself after its NAT traversal or a reported network change. The first is off by default, and the client's application starts both.
- The test alone would pass if the server never abandoned a path. What no server can do is keep both the path and promise 3.

**Both missed that a path can move.** noq's client takes the local address of a path's newest packet (`local_ip_may_migrate`). A server therefore keeps the last four addresses at which
a foreign client's paths broke. When no path answers, it challenges them on its first open path, four times in 3 s. The client answers from the link that has returned, and the path moves there.
These are probing packets, which RFC 9000 section 9 allows a server. An address may have a new owner by then, so it gets at most three times the bytes that it had sent.
`transfer_survives_a_long_outage_and_the_failure_of_the_other_link` now passes, in 30 of 30 runs.

**Open.** If a NAT has changed or dropped the mapping of the abandoned path, no packet of the server reaches that link (`known_issue_transfer_survives_outages_in_turn_with_a_rebinding`).
