# A connector's upgrade repeated a download's bytes

**Found by** an independent check of the core, by a model.

**How it showed.** After a move from Wi-Fi to 256 kbit/s, SIGUSR2 stopped a download for 8 to 9 s, in which about 250 kB arrived again.

**Cause.** The acceptor filled a sole attachment from its last confirmed offset, before it had read the report that follows ATTACH.

**Fix.** The received offset in ATTACH counts as a report.

**Cost.** None.

**Test.** `a_new_attachment_does_not_repeat_what_the_client_has`.
