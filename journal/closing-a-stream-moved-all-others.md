# A backlog of messages slowed its own delivery

**Found by** an independent check of limits, by a model: a connector delivered 2,000 messages a second with 120,000 waiting, and 9,500 near the end.

**Cause.** A connection's table of waiting tasks was a sorted array. With 25,000 streams between a gateway and a connector, each close moved megabytes. In a profile of 100 vehicles' backlogs, that took 30% of both processes' samples, on the workers that also carry feeds.

**Fix.** A released entry stays until such entries are the majority. The table then also returns its spare capacity.

**Result.** With one worker, a connector took about 215 µs for each message instead of 330, and the gateway 135 instead of 255. Those are development builds on a shared machine. The remaining profile is flat, and led by the system calls of each connection.
The rate still doubles near the end of a backlog, probably since fewer streams fit the CPU cache.

**Test.** `releasing_a_stream_moves_no_other_until_most_are_released`.
