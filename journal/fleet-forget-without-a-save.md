# `trenza fleet forget` succeeded without a save

**Found by** reading every command that writes stored data, by a model.

**How it showed.** With a state directory that could not be written, the command exited with 0, although nothing would have kept the vehicle away after a restart.

**Cause.** The save only logged its failure and was never repeated. The command also did not wait for a periodic save that had taken its change.

**Fix.** Saves are ordered by a lock, count only after their success, and report a failure to the command.

**Cost.** None.

**Test.** `fleet_forget_succeeds_only_once_it_survives_a_power_loss`.
