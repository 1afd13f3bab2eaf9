# The backend's flows stayed on the streams of a crashed agent

**Found by** an independent check of the tunnel, by a model.

**How it showed.** After the new agent worked, a flow to the vehicle lost 81 datagrams in 4.1 s.

**Cause.** The connector kept each flow's binding until the dead process's stream failed.

**Fix.** An agent's first notice to a connector unbinds its networks' flows from all earlier streams. Inferring the crash from a stalled stream was not built, because a barred class looks the same.

The [copies](tunnel-segment-copies.md) of the segments in those streams move too. Without that, a TCP feed still waited 3.2 s, and with it 0.02 s.

**Cost.** None.

**Test.** `a_flow_leaves_the_streams_of_a_crashed_vehicle_at_its_return`, `the_segments_in_a_crashed_vehicles_streams_arrive_at_its_return`.
