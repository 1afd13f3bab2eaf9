# A test of a limit ended its load before the limit

**Found by** a whole CI run on a machine with a load average of 88. `limits::unread_data_on_a_gateway` never saw over 90 blocked connections.

**Cause.** Its load stopped writing once no socket had taken a byte for a second. On a starved host, the programs pause for that long before the buffers are full.
With eight runs on two cores, four of 16 ended with 60 to 83 blocked connections of 160, and 108 to 147 sockets were writable again 3 s later. Builds from before and after the latest fixes did the same.

**Fix.** The load keeps writing until the test ends it. The limits, counts and assertions are unchanged.
