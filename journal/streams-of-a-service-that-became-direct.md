# Open streams could not resume after a reload had made their service a direct one

**Found by** an independent check of forwarding, by a model. At their next attachment, as after a gateway's crash, they stalled and were reset.

**Cause.** A gateway [kept removed connectors](streams-of-a-removed-connector.md) only for a service that still had others.

**Fix.** A service that leaves the list stays known for attachments while its connectors may hold streams. A later reload that restores it inherits them.

**Test.** `a_stream_resumes_after_a_reload_has_made_its_service_a_direct_one`.
