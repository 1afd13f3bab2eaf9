# Why two kinds of unread request do not make a feed late

Independent checks of the clients, by models, found a vehicle healthy in two cases. Both tests stay expected to fail.

| Test | The failed service | A healthy one with the same history |
| --- | --- | --- |
| `known_issue_a_feed_is_late_while_its_clients_reset_early_at_a_hung_service` | Reads nothing, and each client resets after 0.1 s | Reads each message 0.2 s after its arrival, from clients that close with `SO_LINGER` 0 |
| `known_issue_a_feed_is_late_while_its_service_half_closes_unread_after_the_client` | Half-closes after the client, and reads nothing | Does the same, and reads 50 ms later |

1. Up to the reset or the second FIN, both services have done the same: they have accepted, and neither read nor sent.
2. Linux then removes the service's socket from its tables, so sock_diag(7) has no queue for it. The request stays readable.
   `a_request_stays_readable_but_has_no_count_after_a_reset_or_both_fins` shows both.
3. That socket is closed, so neither a read nor its last `close` sends a packet.

The packets and the queue samples, which are all that the relay uses, are therefore the same. The healthy service has every message within the bound, so any rule on those that calls the failed one late also calls a timely feed late.
A request that was unread for 0.9 s is different, since it is at the bound whatever follows, and it does count.

| Other evidence | Why not |
| --- | --- |
| Withholding the FIN until a read | Built and [withdrawn](withheld-fin-delayed-a-serial-service.md): it kept a healthy serial service's feeds 1.2 s old |
| Doing so for a sample of the connections | Not built. A fleet's samples would still block such a service, and one that reads only after the FIN looks hung |
| Withholding the reset for 0.9 s | Not built. A service would act on an [aborted request](aborted-requests.md), and write its response without an error |
| The service's descriptors, by `pidfd_getfd` | It needs the right to trace that process, which a gateway's user does not have |

## A fix is not ruled out

This file first concluded that the relay can observe nothing else. An independent check, by a model, refuted that with an unprivileged process:

- The sock_diag group `SKNLGRP_INET_TCP_DESTROY` reports the service's last `close` after a reset or both FINs, and nothing while it holds the socket.
- A listener's `idiag_rqueue` counts the connections that were reset before their `accept`.

These would show a local service that stops accepting, or keeps its ended connections open. They show a close, and not a read, so a rule would have to allow for healthy services that close late.
Neither was built or measured, for lack of time.
