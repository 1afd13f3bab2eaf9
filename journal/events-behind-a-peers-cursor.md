# Events were missing on every gateway, although the vehicle had them

**Found by** an independent check of the history, by a model: it deleted `events.db` on two gateways 9 s apart.

**Cause.** A copied record says how far the vehicle's log had been copied, and the receiver took that as its own cursor. The earlier events can be in another log of the peer. A node follows a peer's present log at once, and
the others only in a relay, up to 10 s later. If the peer was lost in between, the cursor covered a gap for good, and passed to every node that copied the record. One lost gateway sufficed, just after a new one's start.

A vehicle also learnt of a lost file only when it had a new event, and then only if the cursor of its own process's log had fallen.

| Option | Result |
| --- | --- |
| Take no cursor from a peer | Not built. Each failover would send a vehicle's whole history again, up to 10,000 events |
| Each record names the start of its contiguous range | Not built. A repeated event keeps its row in the earlier log, so a range does not prove its events |
| **A peer's cursors count after a complete relay from it** | Chosen. A node passes on no cursor beyond its own. A failover repeats the events of at most 11 s |
| The vehicle asks for all cursors periodically | Not built. It costs an idle vehicle bytes |
| **The byte that answers a report is the history's generation** | Chosen. It costs nothing, and an agent of release 0.5 ignores its value |

**What remains.** A relay skips the logs that the node follows itself, about 1 s behind. A gap thus needs three nodes, of which one is lost in that second and another before the next relay.

**Tests.** `a_vehicle_repeats_what_a_gateway_has_lost_before_its_peer_had_a_copy`, `a_vehicle_without_a_new_event_refills_a_history`, `a_copy_of_a_later_log_passes_on_no_cursor_of_its_vehicle`.
