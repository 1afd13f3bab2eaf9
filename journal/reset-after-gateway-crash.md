# An agent that stopped just after its gateway's crash left connections open

**Found by** an independent check of the core, by a model, with SIGTERM 0.1 s after the crash.

**Cause.** Only an open stream watched its gateway. The reset of a stream without hedging waited for the verdict, and the agent exited first.

**Fix.** A client's reset that is unacknowledged after 300 ms and an RTT is also sent through the standby gateway.

**Cost.** One more attachment for a stream that is reset during an outage or behind a long queue.

**Test.** `reset_after_a_gateways_crash_reaches_the_peer_before_the_verdict`.
