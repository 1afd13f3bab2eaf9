# A slow clock hid a vehicle that had once been forgotten

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** A vehicle was forgotten, and returned. One gateway then restarted with a clock that was 2 hours slow, and the connected vehicle left every gateway's fleet and its alert.

**Cause.** The entry of `trenza fleet forget` outlived the return. A start moved the rows back with the clock, but not that entry, which then lay in the future and spread to the peers.

**Fix.** A return removes the entry, and a start moves both by one offset.

**Cost.** None.

**Test.** `a_forgotten_vehicle_that_returns_stays_listed_after_a_start_with_a_slow_clock`.
