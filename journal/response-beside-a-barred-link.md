# A response was dropped beside a link that barred its class

**Found by** an independent check of the programs, by a model.

**How it showed.** The modem was out for 25 s, and the satellite link carried only `realtime`. A direct service responded and closed with unread input. Its client got a reset and no byte. With both links out, it got the response.

**Cause.** Twelve answered pings without progress mean a client that does not read. The satellite answered the connection's pings, although it could not carry the response.

**Fix.** Answers do not count while no working link permits the stream's class.

**Cost.** None.

**Test.** `a_response_precedes_its_reset_although_the_working_link_bars_its_class`.
