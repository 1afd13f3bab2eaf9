# Name lookups spent a backup link's bytes

**Found by** two independent checks, by models. With only the satellite link, an idle vehicle looked up each name on it every minute, which took about 95 MB a month for three names.
That came with [the lookup of unverified names](name-unresolved-beside-a-working-gateway.md). A vehicle that every gateway refused did so every 2 s, beside a working modem.

**Cause.** The backup's answer was forgotten after each round. The system's lookup failed on the dead best route, which counted as an unverified answer, and a refusal counted as an outage.

**Fix.** The backup's latest answer is kept.

| State | The backup link is asked |
| --- | --- |
| No gateway answers | Every 2 s, unless the system or a regular link has just given an address of the kept answer. A captive portal's answer or a changed record differs from it |
| Only backup links work, and a handshake has verified the kept answer | Every 10 minutes |
| Only backup links work, and the answer is unverified | With a backoff from 2 s to 10 minutes |

With the programs and three names, a refused vehicle's backup link carried 27,608 bytes in 30 s before the fix, and none after it.

**Not chosen.** A backoff while no gateway answers. It would delay a vehicle whose gateways have moved during an outage.

**Cost.** A connected vehicle whose best route is dead, and which has only a backup link, learns of a changed record after up to 10 minutes. It asks at once if its gateways stop answering.
The system's own lookups follow the routing table, as in 6fe6360.

**Tests.** `a_verified_name_is_not_refreshed_every_minute_on_a_backup_link` and `a_backup_link_is_not_asked_again_for_an_answer_that_a_regular_link_gives`. Both failed without the fix.

## The kept answer is withdrawn

An independent check, by a model, replaced a gateway in DNS while a vehicle was on its backup link. The vehicle ignored the new address although its only known gateway drained:
new connections were reset for 39 to 49 s, and a feed stalled 6.5 to 20 s, against 0.8 s before. That is worse than the bytes, so both tests of the kept answer are expected failures.
Not tried: a lookup at once when a gateway drains.

## An answer that the system repeats

One half is back. While no gateway answers, the backup link is asked once a minute instead of every 2 s, for as long as the system's answer has all the addresses that the links last gave.
Any other answer, or none, asks it at once. `a_backup_link_is_not_asked_again_for_an_answer_that_a_regular_link_gives` passes.
A connected vehicle still asks every minute: a lookup that begins with a drain would leave seconds of resets on satellite.
