# Failover stalls that stay open

**Found by** an independent check of the transport, by a model, as leads from recorded runs. Each check below is an expected failure whose control passes. The bound is 1.18 s.

| Check | Result | Presumed cause |
| --- | --- | --- |
| `idle_stream_at_gateway_crash` | 3.3 s on a loaded host; 2.4 s recorded | Nothing is overdue at the vehicle before the verdict |
| `direct_flow_at_uplink_cut`, `direct_flow_with_links_to_different_gateways` | 2.6 and 2.5 s; 4.5 and 4.8 s recorded | A direct flow moves only at the verdict |
| `second_connector_outage` | Fails in 1 of 4 runs | The move backoff outlasts the first outage |
| `backup_beside_isolated_gateway` | 24 kB in 30 s | The forward's attempts to return |
| `idle_stream_after_failed_probe` | 3.7 to 4.0 s | `handle_silence_notice` probes once |

**Tried.** Repeating the probe every 400 ms passed the last check in 4 of 4 runs. It is left out because it was tested no further, and each probe can add a handshake to a connector's overload.

**Not reproduced.** A stall of 1.3 s from a gateway's late redial of a returned connector: all 48 restarts met the bound.

**Margins.** With 16 or more checks at once on four cores, `failover_after_connector_outage` took at most 0.36 s and `crash_of_the_standbys_gateway` 0.23 s, in 48 runs each.
