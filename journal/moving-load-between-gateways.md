# Moving load between gateways

## Problem

After a third of 24 gateways had crashed and restarted, goodput stayed at 83 to 91% for minutes, beside restarted gateways that were 15% busy.
Two things were missing. Nothing moved a vehicle off a gateway that was merely slow: a full gateway turns away only new connections, and an agent
has two, which it keeps. And direct video never returned to a restarted gateway.

## Design

The vehicle decides, from the OVERLOAD frames that gateways already send, so the gateways need no coordinator and may be of release 0.5.
The rules are in `endpoint/rebalance/shedding.rs`, `agent/upload/moves.rs` and `agent/forward/udp_flow/moves.rs`.
