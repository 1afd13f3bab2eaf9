# A failed gateway's connection was asked to move instead of closed

**Found by** `explore`, at seed 1710008645, as an unexpected close. Release 0.5 has it too.

**How it shows.** The endpoint closed nothing. The gateway was cut off for 23 s, and its verdict reported the connection as draining. The simulated client then replaced it, which the checker counts, since nobody had drained that gateway.
An agent's direct connections would have stayed there until a second verdict.

**Cause.** A connection outlives a verdict if a backup link carries it. Any answer since the failure of the regular links counted. That answer preceded the partition, and the link of 600 ms had not timed out yet.

**Fix.** The link must also have received a packet since the other gateway's answers began. Demanding a round trip in that time would have closed connections behind a backup link's long queue.

A gateway that receives nothing had the same effect on three links (seed 1822016096, reduced to the feeds): its probes alone came close to the 4 kB/s that count as data. The limit is now 2 kB/s for each regular link, and no less than before.

**Still counted.** At seed 1823030055, a gateway restarts without its secret while its HANDSHAKE_DONE is in transit, and that dead connection is asked to move. The checker attributes such a connection to the crash only if it ends in an error. It is unchanged.

**Test.** `scenarios/regressions/partition_beside_a_long_backup_link.toml`, which failed 8 of 20 seeds and now none.
