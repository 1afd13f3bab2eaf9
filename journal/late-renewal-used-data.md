# A late renewal that could not succeed used 520 MB a day

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With the server down, an expired vehicle made a handshake every second, past its `monthly_limit`.

**Cause.** Gateways admitted it and closed each connection, and an agent backs off only after a refused handshake.

**Fix.** Gateways admit it only while the server answers. For other failures, such as a full disk, they pause after 30 seconds with connections, for 2 minutes at first and an hour at most. A backoff in the agent was rejected: its forwards would take the renewal's turn, and agents of 0.5 would gain nothing.

**Cost.** The renewal can follow the repair of its cause by an hour, unless the operator repeats `renewal --late`.

**Test.** `an_expired_vehicle_is_not_admitted_while_the_server_is_down`, `a_vehicle_that_never_renews_is_admitted_for_one_percent_of_a_day`.
