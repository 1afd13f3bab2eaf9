# An agent was ready while all its datagrams expired

**Found by** `fleet::random_faults`, in one run on four busy cores: `/readyz` was 200 for a UDP feed through a connector that was 9 s old, on uplinks of 8 kbit/s.
In eight runs of 40 s with that fault, the reported age fell back at least once in each, as from a true 39 s to 4.4 s. In two, the agent was ready at a true age of 4 to 6 s.

**Cause.** After an expiry, a new attachment starts with the offset at which it continues. That short frame can pass a link on which no datagram does. The connector confirmed the offset, and the agent took that for a delivery.

**Fix.** A confirmation that completes no unexpired datagram leaves the start of the age where it was. The age ends with the next delivered datagram, or once nothing is unconfirmed, so a feed that has stopped becomes idle.

**Cost.** 16 bytes for each resumable stream. No packet changes.

**Not covered.** A feed so sparse that each gap is confirmed before its next datagram is late only from each datagram until that confirmation. Its datagram may have arrived after the sender gave it up, and the sender cannot tell.

**Tests.** `the_age_grows_while_a_connector_confirms_only_the_gaps_of_expired_datagrams`, `a_confirmed_gap_counts_until_a_datagram_arrives_or_none_waits`.
