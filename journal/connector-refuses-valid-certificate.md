# One connector's wrong clock locked vehicles out

**Found by** an independent check of certificates, by a model.

**How it showed.** A connector's clock was a year ahead. The three of six vehicles that ranked it first reached no service, although a second connector worked.

**Cause.** The gateway's choice ignored that the connector had refused the vehicle's certificate.

**Fix.** The gateway remembers such refusals for each vehicle. For 10 s, that connector is worse than any that answers, and for 10 minutes worse than the others in its state. An open session moves too.
No process accepts a certificate that it refused before. A vehicle that only some connectors know to be revoked reaches the others, as it did if it ranked them first.

**Cost.** If the refusing connector is in the gateway's own site, it is tried again at most every 10 minutes, which delays new connections by two round trips and 100 ms.

**Test.** `a_vehicle_leaves_a_connector_whose_clock_is_past_its_expiry`.
