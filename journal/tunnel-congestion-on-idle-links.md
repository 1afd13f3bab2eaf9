# The tunnel signalled congestion on idle links

**Found by** independent checks of the tunnel, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| Video at 10 frames a second lost 1% of its packets on an idle link | The delay ran until the next packet or tick noticed the confirmation, which added up to 200 ms | It ends at the last time at which the packet was seen unconfirmed | `frames_with_gaps_between_them_get_no_signal_on_an_idle_link` |
| A call lost 22% after a failover to satellite, if the backend routed to the other connector | That connector learnt the RTT only from packets, and got none | A probe tells each connector with flows when the RTT has changed by half and 30 ms | `a_hub_through_which_the_vehicle_only_receives_learns_of_a_longer_rtt` |

**Cost.** A sparse flow's delay is underestimated by up to the gap between its packets.
