# The tunnel's filter let withdrawn and unknown connections pass

**Found by** independent checks of the tunnel, by a model.

**How it showed.** After 8,300 UDP polls or a restart, removing port 22 from `inbound` left its connection open. A withdrawn UDP call went on, because the device's next
datagram opened it again. A connection that had been idle for 60 s was not reset when its route was removed. Any TCP segment but a SYN reached any device.

**Cause.** TCP passed without state, so that it would survive a restart. The table of exceptions was shared with UDP and lost at a restart, and only a flow with a stream had sequence numbers.

**Fix.** The filter tracks every TCP connection, and the table is only a cache. A segment of an unknown connection waits while the device gets an empty ACK like a keep-alive:
an ACK in reply restores the entry, and a RST passes only if the segment had data. `tunnel-listeners.json` has the ports that accepted the backend's connections, which tells who opened a restored one.
A UDP flow keeps its opener for as long as it lasts.

The first probe had fixed numbers far outside the window. An independent check found that connection tracking on the way dropped it for 7 to 9 of 20 connections, so it now has the segment's own.

| Option, none of them built | Why not |
| --- | --- |
| Save every connection | A write to flash for each, and a crash still loses the newest |
| Save the services that devices have used, and drop the rest | With a lost state directory, a download would hang for good. A service could still reach every port of its clients |
| The kernel's connection tracking | It ends with a router's reboot, which the devices' connections survive |

**Cost.** A scan still reached the devices, until the [services were saved](tunnel-scan-with-data.md) after all.
After a restart, nothing shows who opened a UDP flow.

**Test.** `idle_connections_survive_a_restart_behind_connection_tracking`, `neither_many_other_flows_nor_a_restart_keep_a_withdrawn_connection_open`, `a_segment_of_an_unknown_connection_passes_only_once_the_device_has_confirmed_it`,
`the_devices_datagrams_do_not_reopen_a_withdrawn_flow`, `a_removed_route_resets_only_its_connections`, `a_restart_with_another_inbound_list_ends_only_the_withdrawn_connection`.
