# The tunnel sent to a crashed agent's streams

**Found by** an independent check of the tunnel, by a model.

**How it shows.** After an agent's SIGKILL and restart, a flow from the backend waited 4 to 5 s while the new process carried packets. TCP's backoff made that 7 to 16 s. After SIGTERM it waited 0.2 s.

**Cause.** By reading: the connector keeps a flow bound to the dead process's stream (`hub/peer.rs`) until that is reset.

**Open.** `tunnel_downlink_after_agent_crash` is expected to fail.
