# A lookup on a link ignored truncation

**Found by** an independent check of the core, by a model, in the code. A name with about 30 IPv4 or 17 IPv6 addresses does not fit a reply of 512 bytes. Many servers then send no record,
so the name stayed unresolved while the best route was dead.

**Fix.** A truncated reply's query is repeated over TCP on the same link. If that fails within 2 s, the truncated reply's records are used, as before.

**Test.** `a_truncated_answer_on_a_link_is_requested_over_tcp`, which failed without the fix.
