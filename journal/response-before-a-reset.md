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
