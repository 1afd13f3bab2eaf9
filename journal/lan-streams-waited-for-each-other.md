# Streams from the LAN waited for each other

**Found by** an independent check of the link window, by a model. Release 0.5 has no such window.

**How it showed.** Five open `standard` clients on another host shared a forward, at 3 Mbit/s. If they sent as fast as they could, only three had a first byte at the service after 40 s, with no fault.
If they sent 20 kB/s and had connected in an outage, the last began 3.0 s after it.

**Cause.** A full socket hides a FIN, so each counted as a [long message](messages-begun-late-in-a-drain.md), and two of those fill the window. The budget for reading ahead covers only one endless stream.

**Fix.** A connection that lacks room reads ahead at once, for as long as its client sends at a LAN's rate, and for at most 0.5 s. Unless that finds a FIN, it begins, and does not count against later messages.
One that had room stops counting after 2 s without a FIN; without that, the test's message once waited behind two such streams.
The five now begin within 1.5 s, and 0.4 s after the outage.

**Cost.** A closed remote client's message that takes over 0.5 s to cross its LAN begins beside others, so a node's stop can cut off more of them.

**Test.** `endless_streams_from_the_lan_delay_neither_each_other_nor_a_message`.
