# Endless streams from the LAN blocked all later messages

**Found by** an independent check of the connection's record, by a model. Release 0.5 has no window for messages.

**How it showed.** 70 clients on another host sent as fast as they could, at 5 Mbit/s. Of 50 later messages of 300 bytes on their forward, 49 had not arrived after 30 s. Release 0.5 delivered each within 0.2 s.

**Cause.** A full socket hides a FIN, so each stream may be a message for its first 16 MiB, and was charged to the [window](connection-record.md#the-window) of 4 MiB. About 52 fill that, for over 20 minutes at this rate.

| Option | Result |
| --- | --- |
| A connection without a FIN leaves the window after 2 s | Not built. A backlog of long messages from the LAN looks the same, and all of it would begin within minutes, without a bound on its memory |
| **Once such connections hold half of a full window for 2 s, closed clients' messages get a window of their own** | Chosen. They keep their order, and pass only connections whose end is unknown. The first ones still waited 5.7 s |
| **Also: the link's window ignores such a connection after 2 s** | Chosen. It did so only at the stream's next write. The first messages now wait 1.6 s, and later ones 0.09 s |

**Cost.** A forward can have two windows in transit; the agent's peak in that check was 57 to 61 MB instead of 50 to 55. A message can pass a long one from the LAN whose end the agent has not seen.
Streams that arrive at a full window still wait for each other.

**Tests.** `streams_from_the_lan_that_fill_the_window_delay_no_message`, `messages_pass_endless_streams_in_order_and_within_two_windows`.
