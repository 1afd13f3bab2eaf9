# A download's acknowledgments made the feed seconds old

**Found by** an independent check of the transport, by a model.

**How it showed.** A modem had 256 kbit/s up and 50 Mbit/s down. With no fault, a `bulk` download made the feed 5 to 15 s old.

**Cause.** The vehicle acknowledged every tenth packet and every gap: over 400 packets a second, which alone filled the uplink. They bypass the congestion controller and all classes.

**Fix.** A client's link has a budget for such packets, a sixteenth of its estimated rate. Beyond it, neither the number nor the order of large packets causes an acknowledgment, so one is sent in each `max_ack_delay`.
The sender's window already allows for that delay. Small packets, such as commands, and requests for an immediate acknowledgment are treated as before.

Simulated with an RTT of 60 ms and 1% loss, for 21 s:

| Case | Median age before | After | Downloaded before, after |
| --- | --- | --- | --- |
| 50 Mbit/s over 256 kbit/s | 715 ms, and some samples never arrived | 45 ms | 63, 119 MB |
| 150 Mbit/s | 5,084 ms | 45 ms | 74, 351 MB |
| An RTT of 300 ms | 1,430 ms | 165 ms | 61, 104 MB |
| An uplink of 10 Mbit/s | 31 ms | 31 ms | 122, 122 MB |
| Downloads on 2, 3 and 4 connections | Not measured | 50, 86 and 117 ms | |
| On 8 connections | 1,805 ms | 1,156 ms | 52, 73 MB |

**Still open.** Each connection has to acknowledge within `max_ack_delay` (RFC 9000 section 13.2.1), so eight downloads on eight connections still fill 256 kbit/s. The streams of one forward share a connection.
Withholding credit would slow those downloads, and was not built.

**Tests.** `regressions/acknowledgments_of_a_download.toml`, and `feed_beside_download_on_slow_uplink` with the programs.
