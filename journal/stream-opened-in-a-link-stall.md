# A new stream made a healthy gateway lose

**Found by** an independent check of recorded requests under link faults, by a model.

**How it showed.** Both modems stalled for 1 s every 3 s while a client opened five connections a second. After 12 to 15 stalls the primary gateway was demoted, and a direct UDP flow changed its source. Release 0.5 did not move.

**Cause.** A route that the application adds counts as an answer, because its handshake has just ended. A stream's first routes counted too, however old. A stream that opened while the links were overdue therefore recorded a loss of the primary, and the third loss demoted it.

**Fix.** A route is new only to a stream that has already opened an attachment. One that opens just after a search, with no older stream in its table, waits one more round trip.

**Test.** `stream_that_opens_during_an_outage_of_the_links_stays_with_the_primary`.
