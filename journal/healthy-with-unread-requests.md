# A vehicle was healthy while its service discarded requests, or was catching up

**Found by** an independent check of the clients, by a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A service that was 20 s behind was healthy every few seconds | Notices with a shorter delay were discarded, and the longer one then expired | The delay is the maximum of all notices of 2.5 s |
| A service reset each connection after the program's FIN | Such resets were ignored | Two successive ones with input count |
| A service hung, or ended each connection unread | Each connection had only one unread message | Successive connections count together, if the service has read and sent nothing and either side has sent its FIN |

**Cost.** Up to eight more samples in a `realtime` connection's first second, and one for a service that reads at once.
A service that half-closes each connection, and reads only after the program's FIN, is taken to discard it.

A service that half-closes needed [a further fix](healthy-with-a-half-closing-service.md).

**Tests.** `a_falling_delay_lasts_until_its_last_notice_expires`, `a_feed_with_a_connection_for_each_message_is_late_only_while_none_is_read`.
