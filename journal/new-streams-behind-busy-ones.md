# New connections starved behind busy open ones

**Found by** an independent check of the core, by a model: 300 new connections waited up to 11 s behind 100 busy ones on 2 Mbit/s.

**Cause.** Every open stream returned to eight turns behind the head of the queue ([why](feed-behind-new-connections.md)), so only eight new streams sent in each round of all busy ones.

**Fix.** That distance is two turns for each queued open stream, and at least eight. New streams get two thirds of the turns or more.

**Cost.** With over four backlogged open streams, each waits for two turns of new streams for every open one.

**Test.** `new_streams_get_most_turns_beside_many_busy_open_ones`.

**A failed attempt.** With the counters and the [used classes](backup-probed-for-an-unused-class.md), `Connection` took 1,560 bytes against its size class of 1,536, and both fixes were withdrawn.
The idle timeout and the RTT of the flow control windows now take 32 bits each, which saves those 24 bytes. An idle timeout is limited to 49 days, as the advertised one was already.

## Small feeds counted as busy

**Found by** a further independent check, by a model: 70 feeds of 60-byte messages on 1 Mbit/s stalled for 1.9 s behind 300 new connections. Each queued feed added two full packets to the wait of all.

**Fix.** Only an open stream with over 1,200 bytes to send counts, and only such a stream gets the longer distance. One run of each on the programs:

| Case | Always eight turns | Two for each open stream | Two for each busy stream |
| --- | --- | --- | --- |
| Longest stall of those feeds | 0.33 s | 1.87 s | 0.23 s |
| Last of 300 new connections, beside 100 backlogged ones on 2 Mbit/s | 5.6 s | 2.6 s | 2.6 s |
| The same beside messages of 400 bytes at 80% of the rate | 4.3 s | 2.8 s | 4.0 s |
| The same beside messages of 470 bytes at 94% | 9.2 s | 3.0 s | 5.5 s |

**Cost.** The last two rows: small messages of open streams go first.

**Test.** `many_open_streams_with_small_messages_pass_hundreds_of_new_ones`.
