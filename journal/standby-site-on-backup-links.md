# On backup links, the standby stayed in the primary's site

**Found by** an independent check of the transport, by a model.

**How it shows.** With only backup links, 3 of 12 vehicles kept both gateways in one site. In one trial, that site's loss then stalled a feed for 0.35 s.

**Cause.** By reading: `rebalance/separation.rs` dials for another site only over a regular link, to spare a backup link the handshakes.

**Open.** `standby_site_on_backup_links` is expected to fail.
