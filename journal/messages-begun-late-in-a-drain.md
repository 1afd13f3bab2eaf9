# A stopping node began messages that its exit cut off

**Found by** an independent check of the connection's record, by a model, from the source.

**How it showed.** A link of 2 Mbit/s had a backlog of 12 messages of 400 kB, each of which needs under 2 s. A planned stop of the connector, or of a direct service's gateway, gave the service a part of one message and a reset.

**Cause.** A backlog's streams are open long before their bytes leave. The node served each one whose bytes came, until its exit. So some message was always in progress at that moment, however short the messages were.

| Option | Result |
| --- | --- |
| Begin a message only once it has arrived whole | Not built. The stream's window is 64 KiB at a connector, and an open client's request has no end |
| **A connector refuses every unread stream from SIGTERM on** | Chosen. The refusal proves the bytes unseen, and the messages in progress get the whole link for 5 s |
| The same without a change in the agent | An open client whose request was in transit, which the drain used to serve, would be reset. The agent now opens its stream again |
| A gateway does the same from its drain's start | Not built. It would at once reset each open connection that has been idle so far |
| **A gateway refuses unused streams after a quarter of its drain** | Chosen. That was 2 s before the end. A feed that reconnects to the only gateway is still served until then |

**What remains.** A message that has begun, and needs longer than the drain. A node cannot tell it from an endless stream, and a stop needs a limit. A new connection would repeat its first bytes.

**Cost.** A short message in transit to the only connector now waits for its restart. An agent of release 0.5 resets an open client whose request arrives in the round trip after SIGTERM.

**Tests.** `a_stopping_connector_begins_no_message_that_its_exit_cuts_off`, `a_draining_gateway_begins_no_message_that_its_exit_cuts_off`, `an_open_client_whose_request_meets_a_stopping_connector_is_served`.
