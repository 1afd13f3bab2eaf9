# The status showed an unreported certificate

**Found by** an independent check of the operator's tools, by a model.

**How it showed.** Against a daemon of 6558d14, `trenza status` printed "Certificate: expires in 0 seconds".

**Cause.** That daemon reports no `credentials`, and the default was printed.

**Fix.** The text and the JSON omit the section.

**Cost.** None.

**Tests.** `only_a_reported_certificate_is_described`.
