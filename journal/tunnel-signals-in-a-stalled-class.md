# The tunnel's own messages used a class that no working link carried

**Found by** independent checks of the tunnel, by a model.

**How it showed.** With only a link that excludes `realtime`, the whole tunnel was down. With only one that excludes `video`, a `video` flow from the backend passed in full as `standard`.
Links without `standard` admitted no inbound flow. A barred class kept the probes going, which raised a limited link's usage eightfold.

**Cause.** Probes, first packets and bindings each had a fixed class, and any unconfirmed packet made the connector overdue.

**Fix.** The agent knows which classes have no working link. They do not count against the connector, and a notice in a working class tells it of them and of each flow that has one.
The notice is the body of a probe, which release 0.5 ignores.

Two smaller faults of classes were fixed with it: only the first fragment of a flow's first datagram took `realtime`, and a flow kept the class of a DSCP that the device no longer set.

**Cost.** A flow of a stalled class still passes for one round trip. A connector of release 0.5 behaves as before.

**Test.** `tests/flows/classes.rs`, `all_fragments_of_a_flows_first_datagram_pass_while_only_realtime_does`, `a_flow_loses_the_class_of_a_dscp_only_if_the_vehicle_had_set_that`.
