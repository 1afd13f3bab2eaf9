# On backup links, the standby stayed in the primary's site

**Found by** an independent check of the transport, by a model.

**How it showed.** With only backup links, 3 of 12 vehicles kept both gateways in one site. In one trial, that site's loss then stalled a feed for 0.35 s.

**Cause.** `rebalance/separation.rs` dialled for another site only over a regular link, to spare a backup link the handshakes.

**Fix.** It also dials over a backup link that carries `realtime` data, beside which a few handshakes are a small share. An unanswered dial is repeated 16 times less often there.

**Test.** `standby_site_on_backup_links`.
