# A gateway that was down during a revocation served the vehicle

**Found by** an independent check of the identity tools, by a model.

**How it showed.** With the server down, it answered about 1,400 requests in 75 s, although its peer had the list. With the server up, it did so for 0.4 s.

**Cause.** It served before its first poll, and never asked its peers.

**Fix.** Lists travel in the answers of peers. A starting gateway holds vehicles' connections until the server and every peer have answered or failed, and verifies them again if it has learnt something. Asking before the bind was rejected: gateways that start together could not answer each other.

**Cost.** A start with a `certificate_server` waits 0.5 s for a silent peer or server if another has answered, and otherwise up to 3 s. Then it serves with the lists that it has.

**Test.** `a_gateway_that_was_down_learns_a_revocation_before_it_serves`.
