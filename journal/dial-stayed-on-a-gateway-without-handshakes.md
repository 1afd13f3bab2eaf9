# Dials stayed on a gateway with which no handshake was possible

**Found by** an independent check of the core, by a model. The route to the standby's node had an MTU of 1,200 when it became the primary. No forward connected for the 70 s observed, beside two working nodes.

**Cause.** A dial never passed a gateway whose links answered, and small probes are enough for that.

**Fix.** A handshake that times out (3 s) on a link that worked throughout puts its gateway behind the others for 10 s of that dial. If another wins, it becomes the primary.
That does not apply if the gateway has reported an overload, or completed another handshake on the link meanwhile. A link that is known to be undersized is dialled with the backups.

**Tried.** A limit on an attempt's age, which the attempt's own timeout preceded.

**Cost.** Heavy loss may change the primary. Open connections stay.

**Test.** `dials_leave_a_gateway_that_answers_probes_but_no_handshake`.
