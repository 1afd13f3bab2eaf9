# A dead gateway raised an idle vehicle's usage

**Found by** an independent check of the transport, by a model.

**How it shows.** After the crash of a vehicle's preferred gateway, its two idle modems carried data at 5,800 MB a month at first. After 400 s it was 940 to 1,400 MB, instead of 630.

**Cause.** The vehicle dialled the dead gateway every 3 s to tell it of the abandoned connections, and later every 10 to 40 s to return to it. Each dial sent about 5 kB of Initial packets.

**Fix.** After one such dial without an answer, the later ones send echo requests of 50 bytes, and start a handshake at the reply (`endpoint/dial/presence.rs`). A backoff would have delayed the return, which is promised within 45 s.

With a request every 0.8 s for the whole idle timeout, the programs still used 810 MB a month from 400 to 520 s after the crash. So after two minutes they are 2.8 s apart.

**The rest.** That window still had 756 to 823 MB, against 621 without the crash. A count of the real programs' packets by gateway, link and header form gave, in MB a month from 120 to 480 s:
about 620 for the live gateways, 50 for echo requests, and 160 for long-header datagrams of 1,200 bytes to the dead one. The log had no dial for them. They were the runtime's
[probes from a new source port](nat64-and-stale-mappings.md), one in 40 s on each modem, which the simulator does not have. Once their interval has reached those 40 s, 31 of 32 are now echo requests.
A longer interval would have delayed the discovery of a stale mapping, which is most likely after a long absence.

**Cost.** That handshake starts one round trip later. A server that ignores echo requests is dialled every 30 minutes; release 0.5 answers them. Its stale mapping is found within 21 minutes instead of 40 s.

**Tests.** `dead_gateway_keeps_an_idle_vehicle_within_its_monthly_budgets_and_is_found_at_its_return`, `idle_usage_with_dead_gateway` with the programs,
`probes_of_a_gateway_that_stays_down_take_under_10_mb_a_month` and `a_stale_mapping_is_found_within_45_s_after_a_long_absence`.
