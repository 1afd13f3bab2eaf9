# An outage of 270 s reset idle connections

**Found by** an independent check of the transport, by a model.

**How it showed.** Beside a feed, connections that had been idle for 110 s were reset after 250 s without coverage, and lost what their clients had written meanwhile.

**Cause.** A busy link sends no probes, so an idle connection is silent for the 120 s until its keep-alive. That left 240 s of the idle timeout of 360 s.

**Fix.** The programs' idle timeout is 450 s, and a keep-alive follows after at most 120 s. A keep-alive every 30 s would have kept the timeout, but would send four times as many packets on a metered link.

**Cost.** A vehicle that is gone for good is noticed 90 s later. The shorter timeout applies while either end is of release 0.5.

**Test.** `connections_that_were_idle_beside_a_feed_survive_an_outage_of_five_minutes`.
