# A connection that opened just after its connector's crash hung for seconds

**Found by** an independent check of recorded requests under faults, by a model.

**How it showed.** Connections that opened within 0.4 s after a connector's SIGKILL were reset after 2.1 to 5.1 s. Older ones were reset after 0.6 s.

**Cause.** One gateway had refused the stream, so it had given up its session, and such a stream ignored the agent's verdict. It could not change its session either, since the other gateway had not refused its attachment yet. That refusal waits for an ICMP error, which the kernel limits to one a second.

**Fix.** The verdict applies to such a stream while it has an attachment, as it does to one that no gateway has refused. A finished message still waits. The stream cannot move to another connector instead: the silent gateway may have relayed its bytes before the crash.

**Test.** `a_verdict_fails_an_open_stream_whose_last_attachment_is_unanswered`.
