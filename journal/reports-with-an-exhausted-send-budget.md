# Resumable streams fell to 26 kB/s once their send budget was used

**Found by** an independent check of the core, by a model: beside 270 paused readers, or with 32 parallel downloads, streams stalled for 2.5 s at a time.

**Cause.** Without budget a stream buffers 64 KiB. Its receiver reports unasked only after a quarter of its grown window, and the sender asked every 2.5 s.

**Fix.** A byte stream with 64 KiB unconfirmed asks once in a round trip, and at most every 10 ms. That does not depend on the budget, because other streams exhaust it without waking this one.

**Cost.** One request and one report in each round trip of a large transfer. While paused readers hold the budget, a stream carries at most 64 KiB in a round trip.

**Test.** `a_stream_with_a_grown_window_continues_after_others_have_exhausted_their_budget`.
