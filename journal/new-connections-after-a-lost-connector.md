# New connections waited for a gateway that had lost its connector

**Found by** an independent record of clients' traffic, by a model.

**How it shows.** Only the standby gateway reached the connector. New connections used it, but 5 s after the cut they stopped for 2 s.

**Cause.** By reading, and from the logs: the primary's idle timeout ends the session. The next session request waits out its dial of 2 s, because only a stalled primary is bypassed (`resumable/session.rs`).

**Fix.** A stream that waits for a session checks the gateways' reports every 50 ms. If its own gateway says that the connector is silent, and another hears it, the forward changes its gateway,
as it would have done at the end of that dial. The longest first byte fell from 2.0 s to 0.28 s.

**Not chosen.** Sending only the request through the standby would save a handshake, but would leave the forward with one working route. Moving at the first report would move a fleet at each brief silence.

**Test.** `new_connections_after_loss_of_connector`.
