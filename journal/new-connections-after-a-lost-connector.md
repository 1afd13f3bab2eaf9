# New connections waited for a gateway that had lost its connector

**Found by** an independent record of clients' traffic, by a model.

**How it shows.** Only the standby gateway reached the connector. New connections used it, but 5 s after the cut they stopped for 2 s.

**Cause.** By reading, and from the logs: the primary's idle timeout ends the session. The next session request waits out its dial of 2 s, because only a stalled primary is bypassed (`resumable/session.rs`).

**Open.** `new_connections_after_loss_of_connector` is expected to fail.
