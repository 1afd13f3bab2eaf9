# A response is lost when its service closes with unread input

An independent check of forwarding, by a model, let a server answer a POST without reading its body, shut down, and close. Its kernel then
sends a reset. About half of the responses were lost through a forward, and none over loopback.

The relay sees data, FIN and RST. It sees the same when a program writes a request, half-closes and aborts, and that request
[must not be delivered](aborted-requests.md). Either end may be the one that sends requests.

| Evidence | Why it does not separate the two |
| --- | --- |
| The socket's error, and what stays readable | `EPIPE`, the data and the end in both cases |
| The relay has written bytes that the program may not have read | They are acknowledged in both cases |
| The reset follows the FIN within milliseconds | So does an immediate abort, and in an outage that request would leave much later |

The reset therefore wins, and the client gets an error, never a wrong answer. Plain TCP loses such a response too unless it has left
before the close. A server avoids that by reading until its client closes.

An independent check, by a model, agrees that the relay cannot tell the two apart, and that the error is the safe result. On a 60 ms link, 19 or 20 of 20
responses were lost with an immediate close, and none with a close 20 ms later, in this version and in the previous release.

Test: `without_a_forward_a_close_with_unread_input_is_indistinguishable_from_an_abort`.

A second check, by a model, finds that the argument excludes a distinction, but not a delay. The relay could forward bytes that have just arrived and apply the reset 20 ms later,
as if the close had come then. That was not built: every request that is aborted at once would then be delivered, and a response that needs a retransmission would still be lost.

## A fix that was withdrawn

Plain TCP delivers a half-closed message that is aborted at once too, so the two cases need no distinction while a link works. A gateway or connector forwarded the rest of the response
and its end, and applied the reset once they were acknowledged, or after 1 s. It did so only if

- the FIN came before the reset. One call gets ECONNRESET otherwise, so the errors of the task, of the worker's first failed write and of the socket are all checked;
- the service had been sent bytes, and had sent some;
- the last of those arrived at most 250 ms earlier by `TCP_INFO`. A later abort, or one during a pause of the process, discards the bytes as before.

The copy of the response is never restarted, since a cancelled write would leave a gap before a clean end. An agent still resets at once: there, an abort usually cancels a request.

| Lost responses on a 60 ms link | Before | After |
| --- | --- | --- |
| An HTTP server's 401, direct | 47 of 60 | 0 |
| The same through a connector | 39 of 60 | 0 |
| `response_before_reset` | 40 of 40 | 0 |

**Cost.** A message that a service half-closes and aborts within 250 ms can still leave for 1 s, and its reset is later by a round trip, or by 1 s in an outage.
A response that takes longer to arrive is still lost with a reset, as it is over plain TCP.

## Why it was withdrawn

An independent check of that change, by a model, let a service write, half-close and abort in an outage, with no unread input.

| Aborted messages that arrived with a clean end | With the change | Without |
| --- | --- | --- |
| The outage ends after 0.3 s | 8 of 8 | 0 of 8 |
| The connector is also paused for 5 s, which holds its reset back | 16 of 16, over 4.3 s after the abort | 0 of 8 |

The change was incomplete too. After a client had half-closed a request of 200 kB, 14 to 18 of 20 responses were still lost: the socket is then in CLOSING, where a reset gives ECONNRESET.

A shorter delay, or one only while a link seems to work, would not help. The relay's socket is the same in both cases, so whatever sends this response after the reset also sends an aborted message,
and an outage is noticed only later. A lost response is an error that the client sees, and a delivered abort is a wrong answer. The reset therefore wins again.

**Tests.** `no_byte_of_a_half_closed_response_leaves_after_its_abort` fails with the change.

## The fix

That conclusion was too strong. An aborted message that leaves at once is no wrong answer: plain TCP sends it too, and its program cannot know whether it had left. It is wrong only if it leaves much later.

The relay now resets its stream no earlier than 40 ms after the kernel received the program's last byte, and meanwhile forwards what is readable. The result is that of the same abort up to 40 ms later.
It waits for no acknowledgment and no link, and a pause of the process uses up the interval. The interval also keeps the reset out of the receiver's batch with the bytes, so a peer of commit 6fe6360 needs no change.

- It applies at both ends, since a client that ignores acknowledgments and closes lost its last message in the same way.
- It applies only if the program was sent bytes, which a close with unread input needs. A first request that is aborted is reset at once, as before.
- The end is forwarded only if a FIN came before the reset. `tcpi_bytes_received` counts that as one byte in every state, which the errors of the withdrawn fix did not show.

| On the real programs | Before | After |
| --- | --- | --- |
| An HTTP server's 401 is lost, direct and through a connector | 25 and 45 of 60 | 0 |
| `response_before_reset` | 40 of 40 | 0 |
| `response_after_client_half_close` | 15 of 20 | 0 |
| Aborted messages arrive after an outage of 0.3 s, also with a paused gateway or connector | 0 of 32 | 0 |

In 23 of 24 combinations of lengths and half-closes, the client read the same bytes and the same end as over loopback. In the other, the first responses of 30 kB on a new connection were cut short by a reset.

**Cost.** Such a reset is up to 40 ms later, and bytes can leave for that long after it. A connector that is paused within that interval holds back the reset of bytes that its gateway has, as one that is paused just before the abort always did.

**Limit.** A message that needs longer to leave, through loss, the congestion window or a busy host, is still lost with a reset. Plain TCP does not repeat it after a reset either.

**Test.** `a_message_precedes_the_reset_of_a_close_with_unread_input`. The two checks in `tests/known_issues` allow no loss at all, so they accept both results.

## The delay hid a feed's rejections

**Found by** an independent check of that fix, by a model. A `realtime` service wrote "503", half-closed and closed each request unread. At an RTT of 30 ms the feed was never late, and before the fix always.

**Cause.** The client's FIN arrived within the 40 ms, so the stream ended cleanly at the agent, which derives the feed's state from resets.

**Fix.** A `realtime` service's stream never has both a FIN and a delayed reset. If the relay knows of the reset, it forwards the bytes without the FIN, and resets after the interval. If it has already forwarded the FIN, it resets at once.
The feed is late in 29 of 29 statuses, direct and through a connector.

**Cost.** Such a client reads a reset after the response, in place of the end of file. A reset just after a forwarded FIN can discard the response, as it did before the first fix.

**Still open.** If a busy host delays the reset by an RTT after the FIN, the stream still ends cleanly. At 2 ms, one status in five runs was timely: `every_status_with_rejecting_service`.

**Tests.** `readiness_with_rejecting_service`, which therefore needs 20 late statuses of 30. `realtime_response_before_reset` lost none of 40 responses, and accepts both results.

## It also hid them if the client had closed

**Found by** a second independent check, by a model. With a client that sends and closes, the feed of a rejecting service was timely in 30 of 30 statuses.

**Cause.** The response reached the closed client 40 ms before the reset. Its kernel reset the connection, which the agent takes for the program's own abort.

**Fix.** A `realtime` service's reset is not delayed after the client's FIN either. No status is then timely: `readiness_with_rejecting_service_and_closed_client`. On a busy host, one run with a shutdown after the response had 5 of 20.

**Cost.** The gateway cannot distinguish a closed client from a half-closed one, which again gets the reset without the response: in 16 of 20 requests, against 18 before the first fix and none after it
(`realtime_response_after_client_half_close`). That client sees an error, whereas nothing showed the wrong status.

**Still open.** If both programs half-close, the stream can end cleanly before the reset, as with commit 6fe6360: `readiness_with_rejecting_service_and_half_closed_client`.

## Waiting for the last byte instead of for progress

**Problem.** A response was dropped after 3 s without progress, or if its close came over 1 s after its last byte. A resumable stream reports its progress every 2.5 s, so a congested link of 650 ms cut 6 of 12 responses.

| Option | Result |
| --- | --- |
| A frame that ends the stream in a reset after a given offset | Not built: released agents would need the wait anyway, and a client that does not read would never get the reset |
| Ping the other relay, and count answers instead of seconds | Kept. A ping also makes a resumable stream report at once. An outage has no answers; twelve answers without progress show a reader that has stopped. 12 of 12 responses arrive on that link, in one run with a different workload |
| No deadline for any reset of a service without a FIN | Failed: `a_request_that_is_aborted_during_an_outage_is_not_delivered_afterwards` delivered a service's aborted 60 kB. The guess that a service never cancels in that way was wrong |
| No deadline only with evidence of unread input | Not built: a service that responds and closes at once leaves no socket to ask |
| No deadline for a service on this host, unless its socket was seen without unread input | Kept. `sock_diag` is asked when the service's bytes are forwarded, at most once a second after a burst of four |

**Limits.** The relay's own socket is the same after both ends, with and without a FIN (`without_a_forward_a_close_with_unread_input_is_indistinguishable_from_an_abort`). A service on another host, or one that shuts down first,
therefore loses its response in an outage of over 3 s, and its client gets a reset. A local service that aborts before its bytes are checked has them delivered after the outage, followed by the reset.
