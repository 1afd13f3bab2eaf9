# The lab's feed took a closed connection for a node's drop

**Found by** `trenza-lab explore`, seed 1440001393.

**How it showed.** A distributed feed lost its standby to a verdict, and its primary to a stateless reset 20 s later. It ended with `Detached`, and its messages were not delivered.

**Cause.** The lab's pipes did not implement `Pipes::is_route_closed`, so each end of a connection counted as a drop by a running node. Two drops 15 s apart without progress fail the stream.
The library's pipes implement it, so no program was affected.

**Fix.** The lab's pipes report a closed connection.

**Test.** `scenarios/regressions/two_closed_routes_far_apart.toml`.
