# One failing node failed a distributed stream, and all of them did not

**Found by** an independent check of the library, by a model.

**How it showed.** One of three nodes dropped its attachments. A stream tried it 106 times, and failed without trying another. If all nodes dropped it, a `realtime` stream was still pending after 60 s,
and so was any stream whose nodes took over 6 s to drop it.

**Cause.** The end of an established attachment never counted against its route. The timeout counted only moments without any attachment, and started again after a gap of 6 s, which was
what told drops from crashes.

**Fix.** A drop is the end of an attachment on a connection that is still open. Its route ranks last for 60 s, a repeated drop delays the next attempt by 1 s, and further gateways are dialed once
both routes have failed. The stream fails when each route has failed again 15 s or more after a drop that no progress has followed. The record belongs to the stream and not to the route table,
because a node may drop one stream and serve the others.

**Cost.** Nodes that take N s to drop a stream make it fail up to 3 N s later than 15 s. A stream that all nodes drop makes the vehicle replace its standby for up to 15 s.

**Tests.** `a_stream_leaves_a_node_that_drops_it_for_a_healthy_one`, `a_stream_fails_once_every_node_has_dropped_it_for_15_seconds`, `an_idle_stream_survives_crashes_in_quick_succession`.
