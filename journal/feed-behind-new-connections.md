# An open feed stalled behind hundreds of new connections

An independent check of recorded histories, by a model, opened 300 connections of a forward in an outage. The forward's open feed then stalled for 3 s.

**Cause.** Streams of a class take turns of one packet, and each went behind all others after its turn.

**Fix.** A stream that has once sent all its bytes goes at most eight turns behind the head of the queue. A new one still goes to the end, so
the new streams get eight packets for each one of an open stream, and streams of one kind share equally. With up to eight waiting streams, the order is unchanged.

**Not chosen.** Priority for streams that have just become active, as in FQ-CoDel, would favour the new connections. Strict priority for open streams
would let one download starve all new connections.

**Cost.** One more search of the queue for each turn, while over eight streams wait. Hundreds of open streams with a backlog still share the link in turns.

**Test.** `an_open_stream_passes_hundreds_of_new_ones_and_starves_none`.
