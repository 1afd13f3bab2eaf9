# Messages waited for the verdict on a standby that had their session request

**Found by** an independent record of clients' traffic, by a model.

**How it showed.** The primary and the standby crashed during an outage. After it, waiting messages through a connector took 2.2 to 2.7 s, although a third gateway answered within the bound.

**Cause.** The idle standby counts as stalled later than the primary, so the session request had moved to it early in the outage. A request left only the primary for a working standby. It stayed on the former standby
until the verdict replaced the primary.

**Fix.** A pending request leaves whichever stalled connection has it. In four runs of the same sequence, no message passed the bound, against about 52 in each run before.

**Test.** `messages_after_crash_of_both_gateways_in_outage`.
