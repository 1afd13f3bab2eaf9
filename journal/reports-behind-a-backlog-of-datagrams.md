# A backlog of UDP replies delayed the flow's uplink by 3 to 5 s

An independent check of the core, by a model, let a service send twice what the downlink carried. The `realtime` datagrams of the same flow
waited on an idle uplink.

The reports for the uplink waited behind the replies. Each expiry of the replies replaced the attachment, and the agent then sent all unconfirmed
datagrams again, up to 70 kB, before any new one. [Ending the false stalls](excess-datagrams-taken-for-a-stall.md) alone left 1.7 to 2.7 s.

An end with 64 KiB of its own unconfirmed now reports its progress on every attachment. A flow without hedging gets the attachment for reports
that byte streams had. That costs up to eight small frames a second while the backlog lasts.

Test: `the_backlog_of_one_direction_does_not_delay_the_confirmation_of_the_other`.

The uplink still waited for 1.1, 1.3, 1.6 and 3.2 s in four runs, against a bound of 1.18 s. At an expiry a hedged stream moves to its standby and
back, so for a while both attachments hold the backlog, and no report passes it.
The connector also fills a new standby attachment that arrives before the new primary.

The client now replaces the standby's attachment when data keeps arriving on both while both answers are 200 ms late. That discards the second copy of the backlog.
It costs such a flow its hedge for one round trip. In runs of 45 s with the programs:

| | Runs | Worst uplink age, s | Replies delivered |
| --- | --- | --- | --- |
| Before | 4 | 1.8 to 4.2 | 728 to 815 |
| Tried: stay on a standby that has a backlog | 8 | 1.4 to 4.6 | 713 to 829 |
| Replace the standby's attachment | 12 | 0.26 to 0.41 | 891 to 943 |
| One gateway, for comparison | 4 | 0.21 to 0.23 | 1,004 to 1,008 |

Test: `reports_still_pass_the_backlog_of_a_hedged_flow_after_its_expiries`.

## A crash just after an expiry

An independent check, by a model, saw the uplink 2 to 4 s late after 3 of 36 kills of the gateway. A sweep of 48 kill times found all four stalls within 0.7 s of the replies' first expiry.

**Cause.** The standby's attachment then holds the backlog, and the new primary's gateway is dead. The request on the standby was sent before the suspicion, so its data is no evidence, and no other can follow until it is answered.

**Fix.** A backlogged standby attachment is also replaced beside an overdue primary. Ten kills in that period then gave 0.4 to 1.0 s.

Test: `a_flow_leaves_a_crashed_gateway_while_its_standby_has_a_backlog_of_replies`, which failed without the fix.

## The pause of a planned move

The uplink's worst age returned to 1.1 to 1.26 s, once after each expiry. The first guess was the [comparison of routes](one-comparison.md), but the logs had no lost route.
An expiry moves the stream to the standby, and its return is a [planned move](planned-moves.md). The replies' queue raised the RTT, so new bytes waited for the old attachment's answer, which was behind the replies, until the timeout of 1 s.

A `realtime` stream now moves once that answer is late while data keeps arriving. Ten runs had 0.29 to 0.40 s, and delivered 839 to 929 replies, against 799 to 867 in six runs before.

Test: `a_planned_move_does_not_pause_a_feed_behind_its_replies`.
