# A link's counters decreased at a gateway's failover

**Found by** a trial of the manual, by a model.

**How it showed.** `trenza_link_sent_bytes_total` fell from 5 MB to 6 kB while the agent ran.

**Cause.** The bytes and failures were those of the link's route to one gateway.

**Fix.** The bytes are the interface's totals, which include IP and UDP headers like the usage. The agent adds up the failures of whichever route describes the link.

**Test.** `a_links_counters_grow_through_a_gateways_stop`.
