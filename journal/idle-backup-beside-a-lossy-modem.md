# An idle vehicle used 100 MB of satellite a month beside a lossy modem

**Found by** an independent check of the core, by a model: 71 to 151 MB at an RTT of 150 ms and 5% loss, against a budget of 30.

**Cause.** One lost probe makes a link suspect. Above an RTT of 120 ms that took the backup off standby, and it was probed every 200 ms for over a second.

**Fix.** A backup with over twice the modem's RTT stays on standby until the modem has failed. Its bound has room for that: at 250 and 650 ms, the failure is
confirmed after about 0.6 + 0.95 s, and a changed NAT mapping costs 1.3 s more, of 2.95 s. The scheduler and the stall probes use the backup as early as before.

**Without any modem** the satellite link still carries about 700 MB a month, and no sender could keep both the budget and promise 3 there. Only a packet from the vehicle reveals
a rebinding, and validation and delivery take two round trips. That leaves at most 1.65 s between probes: 1.6 million exchanges of about 160 bytes, or 250 MB.

**Test.** `random_loss_on_a_slow_modem_adds_few_probes_on_the_satellite_link`: five times the lossless bytes before.
