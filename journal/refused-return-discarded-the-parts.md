# An upload discarded its parts when its return was refused

**Found by** an independent check of overload, by a model.

**How it showed.** With separate stores and one gateway at 2.2% of a core, 9 and 4 of 15 moved uploads started again, each with 33 of 57 MiB saved.

**Cause.** An upload that finds another store returns about 100 ms after it has left. A slow gateway still has the previous attempt then, and refuses the new one. The agent used its record of the departure only once, so the next attempt began at 0.
Any other interruption after a return, or before the new gateway's first report, had the same effect.

**Fix.** The record outlasts each such attempt. It expires once attempts without a saved part have taken as long as a restart would, within 30 s to 10 minutes, and that counts as the file's restart.
A returned upload can now also leave an overloaded gateway that never sends its first report. In two runs of the same check, none of 15 started again.

**Cost.** The former connection stays open for up to 30 s after such an attempt.

**Test.** `an_upload_keeps_its_parts_if_a_slow_gateway_refuses_its_first_return`.

This may explain the [slowest uploads after a crash at full size](where-the-time-goes-in-0-6.md), which had separate stores and starved hosts. That is not shown.
