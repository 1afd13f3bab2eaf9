# Flows stall in a full cell, and at a cell's edge

**Found by** a simulation of new scenarios, by a model.

**How it showed.** Vehicles with several feeds each nearly fill a cell, and a gateway is upgraded. The feeds were up to 7 s old at p99.9, and other flows stalled.

**Causes.** Such a cell has about a tenth of its rate to spare, and three things took it.

| Cause | Fix |
| --- | --- |
| On a single link, each `realtime` chunk was repeated in the next packet until its connection had 8 kB of backlog. The feeds therefore kept that backlog, also without a fault | No repetition while more than one packet waits, or another connection |
| The standby was dialled again 200 ms after each refusal of the draining gateway: 31 kbit/s for each vehicle. A demand for a standby also sent the application's dials there | One dial a second while they fail. An application's dial stays with a gateway that answers |
| An upload on the old gateway kept its minimum share of the modem, while the new connections' handshakes waited for seconds | While feeds take three quarters of the rate, the order of classes between gateways is strict |

The first gave nearly all of the gain in age, and the third cut the stalls of the second row below from 8 to 10 to 3 to 5. The second alone was within the noise.

| Feeds' p99.9 in ms, on two or three seeds | Without a fault, before and after | In upgrades, before and after |
| --- | --- | --- |
| 12 vehicles with six feeds at 570 kbit/s each, a connection for each flow | 314 to 4,508; 279 to 296 | 3,217 to 6,961; 1,219 to 1,430 |
| The same at 600 kbit/s | 292 to 321; 279 to 281 | 684 to 1,062; 775 to 843 |
| At 570 kbit/s, on one connection as with the agent | 567 to 573; 263 to 277 | 1,100 to 1,311; 856 to 1,014 |
| `full_cell_upgrade.toml`: 4 to 8 feeds on 32 of 200 vehicles | 500 to 509; 241 to 256 | 738 to 1,144; 631 to 707 |

`saturated_upgrade.toml` now has 290 to 378 ms on four seeds, within its goal of 400.

**Cost.** A lost packet of a feed with a backlog waits for its retransmission.

**Open.**

- The new gateway's link starts at twice the modem's rate and builds a queue of 200 ms. Its controller then sends at half the rate for up to 0.8 s. Starting at the rate of the old link on that modem was not tried again.
- 14 connections for each vehicle need 49 kB of handshakes, which at 600 kbit/s outlasts a drain of 10 s. The last ones are reset, and uploads stall. `upgrade_in_a_full_cell` is expected to fail.
- At a cell's edge, the only modem of four vehicles with 75 connections falls to 400 kbit/s and 5% loss, beside an upload and with a queue of 300 kB. That gives 27 to 33 stalls, and 1,025 at 200 kbit/s. With a queue of 200 ms and no upload there were none.
  The upload's bytes probably fill the deep queue before the sender learns of the fall. `many_flows_at_a_cell_edge` is expected to fail.

**Tests.** `feeds_that_nearly_fill_a_cell_keep_no_backlog_and_do_not_stall_in_upgrades`, `an_upgrade_keeps_the_feeds_of_a_saturated_modem_under_400_ms`, `draining_gateway_gets_one_standby_dial_a_second`.
