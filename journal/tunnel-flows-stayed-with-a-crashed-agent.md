# The backend's flows stayed on the streams of a crashed agent

**Found by** an independent check of the tunnel, by a model.

**How it showed.** After the new agent worked, a flow to the vehicle lost 81 datagrams in 4.1 s.

**Cause.** The connector kept each flow's binding until the dead process's stream failed.

**Fix.** An agent's first notice to a connector unbinds its networks' flows from all earlier streams. Inferring the crash from a stalled stream was not built, because a barred class looks the same.

**Cost.** None. What the dead streams already hold is still left to TCP.

**Test.** `a_flow_leaves_the_streams_of_a_crashed_vehicle_at_its_return`.
