# The feed's new age raised false alarms, and missed three failures

**Found by** an independent check of the status fixes, by a model, and by repeating `fleet::` on loaded cores. Release 6fe6360 had only the fourth and the last but one.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An open, idle direct connection never became idle, and used 406 bytes a second of the satellite against 165 | A plain flow has its connection's age, which included the heartbeat, which kept the feed active | Bytes that are younger than the flows' last write do not count | `heartbeats_do_not_keep_an_open_connection_active` |
| After an RTT rose from 30 to 650 ms, a feed 0.4 s old stayed `late` | The bound used the least RTT since the link came up | The recent minimum counts up to 750 ms. A queue that short leaves the feed within any bound | `the_unloaded_rtt_follows_a_longer_path_and_not_a_standing_queue` |
| A finished feed stayed `late` if its service closed with a reset | Any reset within 15 s of input was a failure | After the program's end, only old unconfirmed bytes make one | `a_reset_after_the_end_of_a_feed_is_no_failure` |
| A program that only reads was `late` for 15 s after a refusal, now with a stall | Only sent bytes ended a failure | A new stream does | `a_program_that_only_reads_ends_a_refusal` |
| At 650 ms, a program that ended with a reset got a stall | Bytes unconfirmed for 500 ms counted as abandoned | The limit is 600 ms and three RTTs | `an_abort_within_a_confirmations_delay_is_no_failure` |
| With a silent service host, the feed was `healthy` for 8 s between two refusals | The next stream had only to outlast the first | It has to outlast the connect timeout | `the_refusal_of_an_established_stream_outlasts_the_next_connection_attempt` |
| A refused UDP feed was ready for a moment | Its stream ended cleanly at a move to another gateway, which counted as delivery | It does not | `a_udp_refusal_outlasts_a_stream_that_ends_at_a_move`, `fleet::random_faults` |
| A connection that was reset within 250 ms stayed `healthy` | Only samples noticed input | Its end does too | `a_feed_that_was_reset_stays_late_while_its_monitor_does_not_reconnect` |
| A restarted node counted other nodes' vehicles, and those that had left it, as `unknown` for 0.3 s | It had not polled them yet | It does not count them for 2 s | None |

The unit tests were written with the fixes, and not run without them.

**Cost.** A feed that moves from a silent host to a working one is `late` for 11 s more.

**Later fixes.** [A rise of the RTT](late-after-a-rise-of-the-rtt.md), and [a silent host](healthy-with-a-hung-service.md).
