# An idle vehicle used 100 MB of satellite a month beside a lossy modem

**Found by** an independent check of the core, by a model: 71 to 151 MB at an RTT of 150 ms and 5% loss, against a budget of 30.

**Cause.** One lost probe makes a link suspect. Above an RTT of 120 ms that took the backup off standby, and it was probed every 200 ms for over a second.

**Fix.** A backup with over twice the modem's RTT stays on standby until the modem has failed. Its bound has room for that: at 250 and 650 ms, the failure is
confirmed after about 0.6 + 0.95 s, and a changed NAT mapping costs 1.3 s more, of 2.95 s. The scheduler and the stall probes use the backup as early as before.

**Without any modem** the satellite link still carries about 700 MB a month, and no sender could keep both the budget and promise 3 there. Only a packet from the vehicle reveals
a rebinding, and validation and delivery take two round trips. That leaves at most 1.65 s between probes: 1.6 million exchanges of about 160 bytes, or 250 MB.

**Test.** `random_loss_on_a_slow_modem_adds_few_probes_on_the_satellite_link`: five times the lossless bytes before.

## A modem with over half the backup's RTT

**Found by** a further independent check, by a model: 127 to 156 MB at 350 ms and 5% loss. Awaiting such a modem's failure takes too long: with a changed NAT mapping on the satellite link,
a message then arrived after up to 3.15 s at 500 ms and 3.43 s at 650 ms, against a bound of 2.95 s.

**Fix.** A failure is no older than the latest packet that the modem has answered. The backup leaves standby on a timer, 0.85 s plus its own RTT after that packet was sent, which leaves two round
trips and 150 ms. The idle modem is probed often enough for three answers in that time. A backup with an RTT under 200 ms still leaves standby at once.

| Modem's RTT | Satellite at 5% loss, MB a month | Latest message after a failure and a rebinding |
| --- | --- | --- |
| 350 ms | 15 | 2.69 s |
| 500 ms | 15 | 2.64 s |
| 650 ms | 14 | 2.55 s |

**Cost.** Such a modem gets an idle probe every 260 to 360 ms instead of 600 ms, unless a faster link is healthy. If it fails within 25 s of a rebinding of the idle backup, the bound has less room for a packet that the backup loses.

**Tests.** `random_loss_on_a_modem_with_over_half_the_satellites_rtt_adds_few_probes`, and `rebound_satellite_link_takes_over_from_an_idle_slow_modem_within_the_bound`, which fails without the timer.
