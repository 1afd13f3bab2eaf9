# Release 0.5 in simulation, against release 0.4

## Random schedules

Release builds ran `explore` on unused seeds. Release 0.5 failed 297 of the 100,000 from 994,000,000, and 35 of the first 10,000. Release 0.4's own lab failed 6 of those 10,000,
but its checker excuses the faults of gateways, so the counts do not compare. Under the present checker, it had failed 102 of another 10,000.

No schedule altered, repeated or falsely confirmed a byte. Four failures were not ordinary [stalls](classes-of-stalls.md):

| Seeds | Report | Cause |
| --- | --- | --- |
| 994077182 | One flow never resumed | Fixed, see below |
| 994098166, 994071195 | A connection was asked to move although no gateway drained | Its gateway had crashed just before the handshake's confirmation arrived. The checker takes it for a connection to the new process |
| 994040647 | The same | It was asked to move 0.1 s after its gateway's verdict, at the end of a partition. Nothing was lost |

**A handshake that was confirmed after its gateway's restart.** A new instance starts a liveness check on a gateway's established connections. This one was still in its handshake then, and its confirmation from the
crashed process arrived 0.4 s after the crash. Without the old secret there was no stateless reset, and the other connections kept the link healthy, so only the idle timeout would have ended it.
A client's connection that names an instance is now checked if a later one is known. Checking whenever a gateway has several instances was not built: behind a load balancer, it would add a check to even more new connections.

## Scenarios

The feed's p99.9 age in ms over the whole run, with each scenario's own seed. Release 0.5 kept every promise in all of them.

| Scenario | Scale | Release 0.5 | Release 0.4 |
| --- | --- | --- | --- |
| `crowded_cell` | 1 | 73 | 105 |
| `path_churn` | 1 | 56 | 56 |
| `weak_links` | 1 | 20,825 | 20,854 |
| `slow_satellite` | 1 | No failed check | No failed check |
| `nat_reboot_at_packet_limit` | 1 | 101 | 400, and one stall |
| `saturated_upgrade` | 1 | 490, and under 400 in the upgrades | 698, and 746 in the upgrades |
| `site_loss` | 1 | 132 | It has no sites |
| `national` | 0.02 | 38 | It has no sites |
| `nat_reboot` | 0.02 | 99 | 99 |
| `node_faults` | 0.02 | 54 | 55 |
| `peak`, `peak_uniform` | 0.02 | 37, 37 | 37, 37 |

All of these runs precede the fix above.
