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

## Request loops starved new connections

**Found by** a further independent check of the core, by a model. Beside 100 open connections that each send 1,000 bytes and await an answer, 150 new ones of 5 kB took 43 s on 4 Mbit/s.

**First guess.** Such messages do not count as busy, so the new streams get eight turns in each round. A wait that grows with the message's length passed its unit test, and changed nothing on the programs.

**Cause,** from a trace of the queue: new streams sent 27 of 4,489 frames. A stall probe's bytes count as lost until they are marked as sent. Each probe therefore moved its stream to the retransmissions, and from there
to the end of the queue. The open streams advanced through the vacated turns more slowly than probes added new ones.

**Fix.** A stream that leaves the retransmissions without having sent a frame gets its turn back. An open stream waits two turns for each packet that all open ones have queued for their next turn, in proportion
to its own next packet's length. A `realtime` message waits a quarter of that.

Seconds until the last new connection has ended, in one run each:

| Loops | 6fe6360 | Before | A quarter of the wait alone | Also the kept turn | Also the whole wait |
| --- | --- | --- | --- | --- | --- |
| 100 of 1,000 bytes | 2.9 | 43 | 43.1 | 6.4 | 3.4 |
| 250 of 400 bytes | 3.2 | Not run | 46.0 | 11.0 | 4.9 |
| 70 of 1,000 bytes, with 70 new ones on 2 Mbit/s | Not run | 27 | 30.3 | 5.8 | 3.6 |

**Cost.** Open streams with large messages wait longer behind new ones. The 70 small feeds above stall for 0.32 s instead of 0.23 s.

**Tests.** `a_stall_probe_does_not_postpone_the_streams_turn` and `open_request_loops_leave_new_streams_a_fifth_of_the_turns`. Both failed without their fix.

## The cost to open feeds

An independent check, by a model, showed that the wait by length and the kept turn delay open feeds of the same class.

| Build | Stall of 70 feeds beside 300 new connections | Median age of a feed beside 70 transfers | New connections beside request loops |
| --- | --- | --- | --- |
| Neither | 0.5 to 0.7 s | 0.14 s | 43 s |
| Only the wait | 0.5 to 3.4 s | 1.8 to 2.4 s | 4.3 s; over 60 s with shorter requests |
| Only the kept turn | 0.6 to 2.6 s | 2.8 to 5.0 s | 9 s |
| Both | 2.4 to 6.2 s | 3.5 to 4.7 s | 4 s; 10 s |
| 6fe6360 | 4.3 to 4.7 s | 1.4 to 1.8 s | 3 s; 8 s |

Both stay, since the starvation is worse. `feed_beside_open_transfers` is an expected failure.
