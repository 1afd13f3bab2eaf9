# A reload of the links' classes stopped renewals

**Found by** an independent check of the identity tools, by a model.

**How it showed.** After SIGHUP had taken `realtime` from the only link, no renewal succeeded in 120 s, while the forward worked.

**Cause.** The class of renewals and of the subscription to revocation lists was chosen at the start.

**Fix.** A reload chooses it again, and the subscriptions are opened anew.

**Cost.** None.

**Test.** `a_renewal_follows_a_reload_of_the_links_classes`.
