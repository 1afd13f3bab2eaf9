# A vehicle that started while all gateways drained had no feed

**Found by** the project's own work on [new feeds during a drain](new-feeds-during-a-drain.md), which left this case. The vehicle waited for the whole `drain_timeout_s`.

**Cause.** A draining gateway refused every handshake, since the refusal is what sends a dial to the next gateway.

**Fix.** A client that has never had a connection repeats a refused `realtime` handshake with a mark in its first connection ID. A draining gateway accepts that, and reports its drain at once.
The agent then treats the connection like any that it cannot replace. The first refusal still sends the dial to the other gateways, so one that accepts is tried first.

| Option | Why not |
| --- | --- |
| The gateway accepts everything while it knows no other that does | Each agent would replace its draining connection with another one, without end |
| Any client without a connection sets the mark | Agents that leave at the end of a drain would come back and prolong it |
| The mark is a third length of the ID | A restarted gateway of release 0.5 would take the connection for `standard` |

**Cost.** One more refused handshake. The ID has 13 random bytes, where RFC 9000 section 7.2 requires 8. Other classes, and gateways of release 0.5, still make the vehicle wait.

**Test.** `a_vehicle_that_starts_during_the_drain_gets_its_feed_through`.
