# A feed's failure ended without evidence

**Found by** an independent check of the operator's tools, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A feed that was reset became healthy beside an older idle connection, or after a port check | Any open or completed connection ended the failure | Only new input does. A new connection hides it while it is open | `neither_an_idle_connection_nor_a_port_check_ends_a_reset` |
| A UDP feed with a datagram every 5 s was healthy between two refusals | The next stream had only to last 5 s, and a refusal takes two datagrams | It also has to carry two that are 3 s apart | `a_slow_udp_feed_stays_refused_until_two_datagrams_have_passed` |

A feed that was refused or reset, and whose program has not reconnected, stays `late` on purpose. Its last bytes are lost, none follow, and the agent cannot tell a program that has given up from one that sends rarely.
An independent check, by a model, agrees: the status states a fact, and a timeout would turn it into `healthy` without new evidence.

The same holds [after an agent's restart](feed-forgotten-at-a-restart.md).
