# A scan with data learnt which devices exist

**Found by** an independent check of the tunnel, by a model.

**How it showed.** With an empty `inbound`, ten segments with data from a backend host gave the device ten empty ACKs, and the host ten resets.

**Cause.** The filter [probed the device](tunnel-filter-forgot-connections.md) for every unknown connection, since any might have preceded a restart, and passed its reset so that a writer learns of a reboot.

**Fix.** The agent also saves the backend's ports to which each device has connected. Only a segment between such a port and that device, or between a saved port of the device and its client, is probed or answered.
Two more sources cover a file that is lost or not yet written:

- A connector answers a new process's first notice with the connections that it has carried for that vehicle, and the servers of its latest SYNs. The backend cannot add one, because only the vehicle binds a flow.
  Without those servers, an existing test lost a connection that had opened just before a crash.
- If a state directory has been used and lacks the file, as after release 0.5, every segment is probed for 3 hours, across restarts, and none is answered. Without that, a download would hang at the upgrade.

| Option | Why not |
| --- | --- |
| The same reset for present and absent devices | It resets a live connection whose device answers late, and the probes still reach the LAN |
| Probes after every start with an empty state directory | That is every first start |

An independent check of this fix, by a model, found four faults in it:

| Fault | Fix |
| --- | --- |
| After a router's reboot, its NAT answered the agent's own probe with a reset, which ended a listed connection | A reset without ACK within 1 s of such a probe is dropped |
| Each short connection to a new port rewrote the file: 590 MB a day with passive FTP | Only a server with a connection that is open at a scan, once a second, is saved, and at most 512 |
| A segment that had waited for its connector's record drew no probe | It is handled again in any case |
| An outdated file counted as complete | A full disk removes it. One that release 0.5 has ignored after a rollback is **not** detected |

**Cost.** A server that a device has used can still tell from that port whether the device is up. With an empty state directory and a connector that has restarted too, a connection whose device
only receives waits until the device sends. A stop now always writes the file.

A later independent check, by a model, found the same wait after the agent's crash for a server that was not saved: its first connection was under 1 s old, or it was beyond the 512.
That needs a connector that does not know the connection either, because it has restarted too or is of release 0.5. It is open (`tunnel_young_connection_after_crash`).

**Tests.** `a_scan_with_data_reaches_no_device_and_gets_no_answer`, `tunnel_scan_with_data`, `tunnel_flows_after_agent_loses_its_state`.
