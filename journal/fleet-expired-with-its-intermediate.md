# The fleet expired with its intermediate authority, unwarned

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With 20 days left, renewals turned six warnings into none, and 21 days later nothing connected. A certificate of 20 days had no warning either.

**Cause.** A warning also needed two thirds of the validity to have passed, and a renewed chain that ends with its issuer is short.

**Fix.** Every chain warns in its last 30 days. The exception is a certificate in which the server states that it renews it and that its issuer outlasts it by 30 days; otherwise a fleet with short certificates would always warn. `trenza cert` and the server warn of the issuer itself.

**Cost.** A certificate of under 90 days from another tool warns earlier, and one of under 30 days always.

**Test.** `renewals_do_not_hide_the_expiry_of_their_intermediate_authority`, `a_short_certificate_warns_unless_a_server_renews_it`.
