# The tunnel delivered datagrams that had waited through a pause

**Found by** independent checks of the tunnel, by a model.

**How it showed.** After a 30 s SIGSTOP of the agent, 95 datagrams arrived over 11 s old. A UDP forward beside them delivered none over 3 s old.

**Cause.** A packet's age began at its read from the device, which gives no arrival time. What had arrived from the other end was delivered without any check.

**Fix.** Each end notices a pause of over 3 s. It then empties the device's queues, and keeps only TCP. A stream of other packets discards what arrives until its sender has answered.

The first version did both only at the next packet, and so dropped a fresh one within 2 s of the pause. They now begin when the pause ends.

**Cost.** The datagrams of the pause's last 3 s are lost too, which a forward delivers. A shorter pause still adds to a datagram's age.

**Test.** `no_datagram_that_has_waited_through_a_pause_arrives`.
