# A device dropped segments that a retransmission had overtaken

**Found by** the project's recorder, with packet captures, in one of eight runs.

**How it showed.** A feed from the backend resumed after an outage of 8 s, and then stalled for 46 s. Every byte had reached the device.

**Cause.** The vehicle changed its connector as coverage returned, so the flow was briefly without a stream, and five segments took a shared one. A retransmission of the segment before them arrived first on the new stream.
The device then dropped all five for their older timestamps (RFC 7323 section 5.3), and the sender left them to the timeout that the outage had raised.

**Fix.** A segment with bytes that the device lacks, and that starts within what the vehicle has seen, gets the connection's greatest timestamp if its own is older. [Copies](tunnel-segment-copies.md) already did.
The first version took the latest timestamp, which an old duplicate lowered, and a later run still stalled.

**Cost.** One more lookup for each segment with data. A connector lacks the state to do the same for the vehicle's segments.

**Test.** `only_a_missing_segment_that_was_overtaken_gets_the_later_timestamp`.
