# An answered message was lost uncounted beside a node of release 0.5

**Found by** an independent check of a rolling upgrade, by a model.

**How it showed.** A slow service greeted each client, which then wrote 400 kB and closed. Its gateway or connector of release 0.5 stopped. The service had a part of each of five messages, and the agent counted none.

**Cause.** Such a node gives no [receipt](delivery-receipts.md), and the agent took its acknowledgment and any answer for one.

**Fix.** An answer stands in for a receipt only up to the 4 KiB that a socket takes at once. All five are now counted, for both kinds of node.

**Cost.** Beside such a node, a longer message is also counted if its service has read it, and has not closed when the node ends.

**What remains.** If the service shuts down before it reads, or greets a client that has closed, the stream ends while that node still has bytes. It then tells the agent nothing more, whether it delivers them or ends, so only its upgrade helps.

**Test.** `an_answer_without_a_receipt_proves_only_a_short_message_delivered`.
