# An agent's stop on a restricted link left connections open at the service

Found by an independent check of recorded histories, by a model. With only a link that has `classes = ["realtime"]`, a `standard` connection through a connector was still open 30 s after SIGTERM.

**Cause.** A resumable stream's reset is a frame in its attachment, so it has the stream's class and no link could carry it. The gateway got the connection's close, and aborted the attachments with code 0, which the connector takes for a gateway's failure.

**Fix.** When the close names the agent's stop, the gateway aborts each attachment with the code that stands for a reset of its stream. A connector of commit 6fe6360 treats that code as before.
`CODE_PEER_GONE` was not used: a connector keeps waiting after it if another attachment of the stream has ever failed.

**Test.** `an_agent_that_stops_on_a_link_that_bars_a_class_resets_its_service`.
