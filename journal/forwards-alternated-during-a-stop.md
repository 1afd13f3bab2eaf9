# Forwards alternated between gateways while their connector stopped

**Found by** an independent check of the changes to the choice of gateways, by a model.

**How it showed.** During the only connector's stop, one vehicle changed its gateway 1,494 times and sent 8 MB.

**Cause.** A stopping connector refuses sessions, but a gateway that was connected to it passed each probe. Each refusal made the agent probe the other gateway at once.

**Fix.** A stopping connector is no candidate for sessions or probes. An agent also leaves 0.5 s between such probes of one gateway, whatever that says.

**Cost.** None.

**Test.** `a_forward_does_not_alternate_between_gateways_while_its_connector_stops`.
