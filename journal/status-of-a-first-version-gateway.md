# `trenza status` failed against a gateway of commit 6558d14

**Found by** an independent check of upgrades, by a model: "invalid type: floating point `9.275`, expected u32".

**Cause.** A link's `rtt_ms` had become an integer.

**Fix.** It is read as a number and rounded, and such a link is named by its address.

**Test.** `a_link_in_the_status_of_a_version_1_gateway_is_read`.
