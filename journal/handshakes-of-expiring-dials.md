# The handshakes of expiring dials were thrown away

**Found by** a comparison of 120 seeds of `dials_into_a_stalled_modem` with release 0.5, by a model.

**How it showed.** 75 connections reopen over 256 kbit/s after a modem's stall. The last passed the checker's limit on 15 seeds, against 6 with release 0.5.

**Cause.** The link is full until the last connection opens, and both releases were within 1.5 s of the limit on average: the last opened at 86.2 s in seeds 1 to 48. So small shifts changed the count, and no one rule was the cause.
The largest avoidable load was that the oldest dials start first. As they reached the connect timeout, each started a handshake and aborted it: 91 Initial packets opened 71 connections in one trace.

**Fix.** A dial that expires passes its handshakes to the next waiting dial of its class. It still fails at its timeout.

**Result.** The last connection opens 1.0 s sooner on average, and one seed of the 120 fails (95). There, and in the slowest others, a distributed feed sends its backlog to two gateways.

**Test.** `dials_into_a_stalled_modem`, with seed 12 and the others that failed.
