# A gateway's stop could forget its latest vehicle

**Found by** the project's own test `a_start_with_a_clock_that_is_ahead_erases_nothing`, which failed in 9 of 96 runs on a loaded machine.

**Cause.** Vehicles enter the fleet view at a periodic sample. A gateway without connections stops at once, so a vehicle that had come and gone since the last sample was not saved.

**Fix.** A drain begins with a sample. The test, unchanged, then passed 288 of 288 runs.
