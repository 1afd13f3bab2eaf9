# A forward on the standby's gateway ignored a silence notice

**Found by** a model, in the failures of `an_upload_with_a_backlog_leaves_a_gateway_that_has_lost_its_connector` under load: 7 of 36 simultaneous runs on three cores stalled for up to 8 s, against 2 s in the others.

**Cause.** After a slow handshake or a refusal, a forward can be on the standby's gateway. `probe_standby` then waited for an independent standby until [the notice](backlog-hides-a-lost-connector.md) had ended.
A first guess, an RTT that a slow handshake with the connector had inflated, was wrong: pausing the connector during that handshake changed nothing.

**Fix.** Such a client dials another gateway for the probe, and closes that connection afterwards. The test then passed in 72 of 72 runs.

The new test still failed in 2 of 36. By the code, a forward that every gateway has refused within 10 s can dial its own again, and then waits for another refusal.
The agent now repeats the refusal every 0.4 s while the notice lasts, under the existing backoff. That test then passed in 120 of 120 runs.

**Cost.** One handshake for each such forward and notice, also in a pause of the connector.

**Test.** `a_stream_leaves_the_standbys_gateway_if_that_has_lost_its_connector` failed in 8 of 8 runs without the fix.

**The older test also had a race.** If installing its filter took over 0.4 s, the 50 kB that it awaited had already arrived, and it checked for the move too early.
With `nft` delayed by 1 s, it failed in 3 of 3 runs. It now reads what has arrived, and then awaits 50 kB more.
