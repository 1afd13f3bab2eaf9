# A client whose close lingered counted as open

**Found by** an independent check of clients' records, by a model. Release 0.5 does the same.

**How it showed.** A local client set `SO_LINGER`, wrote 500 kB and closed. The service refused for 3 s. All five messages were lost, every call of the client succeeded, and nothing was counted.

**Cause.** A socket counted as open while it had an inode. Linux removes that only after the close's wait, and the close does not report a reset.

**Fix.** A socket that has shut down both directions counts as closed too, which `INET_DIAG_SHUTDOWN` shows. Its TCP state could not tell the close from a shutdown whose client waits for a response.

**Cost.** A client that has shut down, and has had the service's end, is kept like a closed one instead of being reset.

**Test.** `a_message_whose_close_lingers_outlasts_a_refusal`.
