# A gateway's restart reset the streams of agents that share a certificate

An independent check of forwarding, by a model, stopped the only gateway for 4 s under two live agents with one certificate. One agent's
connection was reset in each of 6 restarts.

Every session request marked the streams of the owner's other processes as superseded, also the routine request on each new connection. The
2 s to attach again then counted from the loss of the attachment, and had already passed.

Only the first request of a process now marks the others, and the 2 s count from the mark at the earliest. The acceptor also asks each marked
stream for a report, and the answer removes the mark. That costs one request for each stream when an agent restarts.

A process that has no coverage just when another starts still loses its streams: nothing tells it from one that has crashed.

Tests: `agents_that_share_a_certificate_keep_their_streams_through_a_gateway_outage`, and `timeouts` in `trenza-proto`'s `resumable`.

An independent check, by a model, tried the [state directory's tag](two-agents-with-one-name.md#the-state-directory-decides) on the remaining case. A second agent's first start, and a restart of the first in a container without lasting state,
both show the same certificate, a new secret and silent connections. The second must reset its service within 7 s, and an outage may last minutes, so no rule passes both. Commit 6fe6360 documents the reset, and it stays.
A second independent check, by a model, agrees: the first agent's answer is the only evidence, and it cannot arrive within the 7 s.
