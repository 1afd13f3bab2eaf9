# A connector that was short of CPU time delayed its feeds

**Found by** an independent check of limits, by a model: `standard` connections delayed feeds by 8.5 s. A run with 2,400 vehicles had feeds 1.8 s old on a host that withheld CPU time.

**Cause.** All classes of a gateway's worker shared one connection and one socket, and the connector ran their tasks in the order of their wake-ups. Its backlog therefore stood in front of the feeds, in that socket.

**Fix.**

1. Each class's tasks get a fixed number of polls between two reads of the sockets. Reading is the cheap part, so a backlog moves into the streams' buffers, where one poll takes several messages. That holds for the feeds themselves too.
2. A gateway's worker has one connection for feeds, and one for the rest. The connector reads the former, and the connection that watches it, from its feed queue, and spreads each kind evenly over its workers.
3. A worker that never runs out of work for 2 s announces that it has no room, so new connections prefer another connector. Open feeds stay, since a move would reset them.

## Measurements

`trenza-lab run --programs` with 100 vehicles, each with a feed and 73 status flows of one message a second, all behind one connector worker. A control group, with a period of 20 ms, limits it to a share of the CPU time that it has used before.
The cells have the feed's median and p99.9 age in ms, from one run each. The two middle rows are `dev` builds.

| Version | 60% | 33% | 33%, with 60 vehicles and 2 Mbit/s of video each |
| --- | --- | --- | --- |
| Before | 2,514; over 6,000 | 6,498; not delivered by the end | 4,999; not delivered by the end |
| Turns by class, and separate connections | 29; 71 | 42; 115 | 718; 2,089 |
| With the feed queue too | | 39; 127 | 54; 160 |
| The same as a release build | | 45; 100 | 62; 178 |

Video alone kept the worker busy with reading, which is why it needed the feed queue. With 40%, a gateway's drain and another's crash, the oldest sample had 263 ms instead of 5,737, and everything arrived once the limit ended.
Behind gateways of release 0.5, which have one connection, the p99.9 at 50% was 67 ms.

| Not built | Reason |
| --- | --- |
| Threads of a lower priority for the other classes | They would hold locks that the feeds' threads need |
| Resetting feeds so that they move | At a third of its CPU time, the connector keeps them fresher than a reconnection would |

**Cost.** One more connection for each gateway worker that relays another class. In that run with 40%, the connector had 254 MiB instead of 160, since it holds the backlog. Other classes wait up to 12 times the bound there, against 10.
Without a limit, release builds of the connector took 0.34 to 0.37 cores, against 0.35 to 0.41 before.

**Tests.** `a_feed_passes_the_backlog_of_a_saturated_connector`, `new_connections_prefer_a_connector_with_spare_cpu_time`, `random_bursts_keep_their_order_and_the_limits_of_a_round`.
