# A restarted agent's probe could go unanswered

**Found by** a reading of the code, by a model.

**Cause.** A new agent asks a device whether it has a connection with an empty ACK, one byte before the segment that has arrived. If earlier segments were lost with the old agent, that lies inside the device's window, and draws no answer.
Its window of zero was then valid too. It also lacked the connection's timestamps, for which RFC 7323 section 3.2 recommends a silent drop.

**Fix.** The probe has the segment's window and timestamps. Without an answer, four more follow at distances of up to 8 MiB. One distant probe would not do, since connection tracking on the router may drop it.

**Cost.** Up to four more empty packets on the LAN for each unknown connection, and 50 ms for each.

**Test.** `a_segment_behind_lost_ones_is_probed_until_the_device_answers`, and `tunnel_feeds_after_agent_restart` with Linux as the device.
