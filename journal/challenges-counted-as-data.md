# A partitioned node's challenges postponed the close of its connections

**Found by** `trenza-lab explore`, seed 784004371. The verdict on a node that received nothing only asked its connections to move.

**Cause.** Forged copies had made the node challenge the vehicle's address on five connections. Those padded packets arrived at 6 kB/s, and counted as [data from a deep queue](verdict-behind-a-downlink-queue.md).

**Fix.** That rate excludes probing packets. There is no cost on the wire.

**Wrong guesses.** The separate rate for each class is not involved. Stall probes were suspected too, but those of six stalled feeds did not postpone the close.

**Test.** `scenarios/regressions/challenges_of_a_partitioned_node.toml`.
