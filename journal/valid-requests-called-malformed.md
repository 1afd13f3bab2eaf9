# The server called valid requests malformed

**Found by** an independent check of routers, by a model.

**How it showed.** P-521, P-384 with SHA-512, and RSA-PSS were refused for lacking "a valid signature".

**Cause.** The parser's own verifier knows fewer algorithms than TLS does, and every failure had one message.

**Fix.** Requests are verified with the algorithms of TLS. Any other gets an error that names it; that includes RSA-PSS with a salt of another length than the digest.

**Cost.** None.

**Test.** `a_request_is_served_or_refused_for_its_real_reason`.
