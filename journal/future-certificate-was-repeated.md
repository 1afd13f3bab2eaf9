# The server repeated a certificate that was dated in the future

**Found by** an independent check of the identity tools, by a model.

**How it showed.** After the server's clock had been ahead, a vehicle with an unset clock got the same unusable certificate at every attempt.

**Cause.** A repeated request with the same key got the recorded answer.

**Fix.** A record that is not valid yet, or whose issuer is revoked, is kept under another name, and the request is answered anew.

**Cost.** None.

**Test.** `a_certificate_from_a_server_whose_clock_was_ahead_is_not_repeated`.
