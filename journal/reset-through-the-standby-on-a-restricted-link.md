# A reset through the standby was barred by its stream's class

**Found by** an independent check of the core, by a model. With only a link for `realtime`, an agent stopped just after its gateway's crash. The other classes' connections stayed open at the service.

**Cause.** The [attachment that carries the reset](reset-after-gateway-crash.md) had the stream's class.

**Fix.** An attachment that is opened after a local reset carries no data, so it takes a class that a working path permits.

**Cost.** A restricted link carries the header of such an attachment.

**Test.** `a_reset_reaches_the_standby_gateway_over_a_link_that_bars_its_class`.
