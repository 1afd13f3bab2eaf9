# Flows stall in a full cell, and at a cell's edge

**Found by** a simulation of new scenarios, by a model.

**How it shows.** Twelve vehicles have six feeds each, with 461 kbit/s of payload for each vehicle, and share one cell. One of two gateways is upgraded. The feeds' age at p99.9, with release 0.5 on one seed:

| The cell's rate for each vehicle | A connection for each flow, without and with the upgrade | One connection, without and with it |
| --- | --- | --- |
| 700 kbit/s | 0.29 s, 0.34 s | 0.26 s, 0.30 s |
| 640 kbit/s | 0.31 s, 0.45 s and 2 stalls | 0.34 s, 0.42 s |
| 600 kbit/s | 0.32 s, 0.88 s and 12 stalls | 3.2 s, 6.1 s |

Another such scenario had 6 to 7 s, against 2.5 to 4.8 s with release 0.4.

At a cell's edge, the only modem of four vehicles with 75 connections falls to 400 kbit/s and 5% loss, beside an upload and with a queue of 300 kB. That gives 27 to 33 stalls, and 1,025 at 200 kbit/s. With a queue of 200 ms and no upload there were none.

**Cause.** Not traced. A full cell has little spare rate for the move's handshakes and for the backlog of its pause. At the edge, the upload's bytes probably fill the deep queue before the sender learns of the fall.

**Open.** `upgrade_in_a_full_cell` and `many_flows_at_a_cell_edge` are expected to fail.
