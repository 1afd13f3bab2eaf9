# New connections starved behind busy open ones

**Found by** an independent check of the core, by a model: 300 new connections waited up to 11 s behind 100 busy ones on 2 Mbit/s.

**Cause.** Every open stream returned to eight turns behind the head of the queue ([why](feed-behind-new-connections.md)), so only eight new streams sent in each round of all busy ones.

**Fix.** That distance is two turns for each queued open stream, and at least eight. New streams get two thirds of the turns or more.

**Cost.** With over four backlogged open streams, each waits for two turns of new streams for every open one.

**Test.** `new_streams_get_most_turns_beside_many_busy_open_ones`.

**A failed attempt.** With the counters and the [used classes](backup-probed-for-an-unused-class.md), `Connection` took 1,560 bytes against its size class of 1,536, and both fixes were withdrawn.
The idle timeout and the RTT of the flow control windows now take 32 bits each, which saves those 24 bytes. An idle timeout is limited to 49 days, as the advertised one was already.
