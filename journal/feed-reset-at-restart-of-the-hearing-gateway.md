# A gateway's restart reset a feed on a live connector

**Found by** an independent check of the latest fixes, by a model.

**How it showed.** The standby was cut off from a feed's connector, and the primary restarted within 0.1 s. Four of five feeds were reset, although a pause of 1.2 s reset none.

**Cause.** The standby had long reported its timeout. The primary's exit removed the only report that prevented a verdict, and its next process had not yet heard the connector.

**Fix.** Once a gateway that heard the connector in a partial fault has left, no verdict comes for 2 s, unless a gateway knows that the connector has ended.

**Cost.** If the connector fails together with the only gateway that heard it, its feeds are reset up to 2 s later. A restart that takes longer still resets them, as a longer pause does.

**Tests.** `restart_of_only_gateway_that_hears_connector`, which failed 10 of 12 runs before and none after, and `the_only_gateway_that_hears_the_connector_may_restart_within_the_answer_timeout`.
