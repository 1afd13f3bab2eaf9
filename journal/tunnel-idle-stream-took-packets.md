# An idle stream closed with the backend's packets in it

**Found by** an independent check of the tunnel, by a model.

**How it showed.** On a lossless satellite link, every UDP reply that came 31 s after its request was lost. A segment in an outage arrived 33 s after the coverage returned.

**Cause.** The vehicle closed a stream 15 s after a confirmed probe, while the connector still sent the stream's last flow on it.

**Fix.** That probe is now a binding of no flow, which makes the connector use its default stream. Release 0.5 reads it alike.

**Cost.** None.

**Test.** `a_stream_that_closes_in_an_outage_takes_no_packet_with_it`.
