# An idle stream closed with the backend's packets in it

**Found by** an independent check of the tunnel, by a model.

**How it showed.** On a lossless satellite link, every UDP reply that came 31 s after its request was lost. A segment in an outage arrived 33 s after the coverage returned.

**Cause.** The vehicle closed a stream 15 s after a confirmed probe, while the connector still sent the stream's last flow on it.

**Fix.** That probe is now a binding of no flow, which makes the connector use its default stream. Release 0.5 reads it alike.

A stream also ends when another flow takes it over and aborts, or at a connector's upgrade. The other end then discarded its flow's last segment, or kept it only if it was under 5 s old,
and the flow waited for TCP's backoff: 33 and 47 s. That segment now continues on another stream, for as long as it could have waited in the first.
A RST also discarded the response before it on a working 64 kbit/s link; it now does so only while its class has nothing confirmed.

**Cost.** A second outage at that moment can keep such a segment for 200 s in all, which exceeds TCP's maximum segment lifetime.

**Test.** `a_stream_that_closes_in_an_outage_takes_no_packet_with_it`, `a_segment_outlives_its_stream_at_either_end`, `a_response_precedes_its_reset_on_a_slow_link`.
