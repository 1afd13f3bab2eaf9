# Events stayed misdated after a clock's correction

**Found by** an independent check of the fleet's tools, by a model.

**How it showed.** A gateway started 3 hours behind, and its clock was then stepped. Later stalls were 3 hours off, on the vehicles too.

**Cause.** The gateway's one clock ignored steps, so that they change no duration.

**Fix.** Rows keep that clock in memory. Events, the status and saved files get the system clock. An agent that learns of a step also corrects the events that it has not sent yet; in one log, the later of two equal versions wins.

**Test.** `events_follow_a_corrected_clock`.
