# A dead gateway raised an idle vehicle's usage

**Found by** an independent check of the transport, by a model.

**How it shows.** After the crash of a vehicle's preferred gateway, its two idle modems carried data at 5,800 MB a month at first. After 400 s it was 940 to 1,400 MB, instead of 630.

**Cause.** The vehicle dialled the dead gateway every 3 s to tell it of the abandoned connections, and later every 10 to 40 s to return to it. Each dial sent about 5 kB of Initial packets.

**Fix.** After one such dial without an answer, the later ones send echo requests of 50 bytes, and start a handshake at the reply (`endpoint/dial/presence.rs`). A backoff would have delayed the return, which is promised within 45 s.

With a request every 0.8 s for the whole idle timeout, the programs still used 810 MB a month from 400 to 520 s after the crash. So after two minutes they are 2.8 s apart.

**Still open.** That window had 756 MB in one run and 810 and 823 MB in two on a later build, against 621 without the crash. Echo requests explain under half of the difference, and the rest is not traced. The simulated library stays under 700 MB.

**Cost.** That handshake starts one round trip later. A server that ignores echo requests is dialled every 30 minutes; release 0.5 answers them.

**Tests.** `dead_gateway_keeps_an_idle_vehicle_within_its_monthly_budgets_and_is_found_at_its_return`, and `idle_usage_with_dead_gateway` with the programs.
