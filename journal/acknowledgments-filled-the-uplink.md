# A download's acknowledgments delayed the feed

**Found by** an independent check of the transport, by a model.

**How it shows.** On 256 kbit/s up and 50 Mbit/s down, without a fault, a feed of 80 kbit/s was 3 to 15 s old beside a `bulk` download, and 0.14 s without it. With 512 kbit/s up, the bound holds.
On a busy host the download reached only 31 Mbit/s, and the age 1 to 3 s. The test therefore has 192 kbit/s up, which gives 11 to 22 s.

**Cause.** By reading: one unpaced acknowledgment for ten packets (`packet_space/received.rs`) fills the uplink, and the feed's controller yields to that queue.

**Fix.** See [acknowledgments on a slow uplink](acknowledgments-on-a-slow-uplink.md).
