# Reproducing the open issues that had no test

**Problem.** Several [known issues](../docs/known-issues.md) had been seen only in a benchmark or a record. A model wrote an expected failure for each, and a control without the trigger, which passed.
The real-time runs are on a 32-vCPU machine with a load of 50 to 75.

| Test | Result | Control | Cause |
| --- | --- | --- | --- |
| `feed_at_long_connector_pause`, `feed_at_rejecting_filter_before_all_gateways`, `standard_connection_at_silent_connector`, `udp_flow_on_silent_address_without_reply_timeout` | Each fails 12 of 12 runs | A short pause, an open `liveness_port`, a feed, and `reply_timeout_ms` | [Silence is ambiguous](what-silence-cannot-tell.md) |
| `standard_connection_of_vehicle_started_in_drain` | 12 of 12 | A feed | [A draining gateway accepts only feeds](vehicle-started-in-a-drain.md) |
| `reset_after_agent_restart_on_satellite` | 12 of 12; the reset takes 8.3 s | 6.1 s with a modem | Probably the handshakes that precede [the liveness check](late-resets-after-an-agents-crash.md) |
| `datagram_age_at_stall_of_satellite` | 5 of 12; 13.3 to 16.2 s old | No stall | Probably a retransmission near its deadline, which then waits in the link's queue. Outages alone gave at most 10.7 s |
| `upload_at_gateway_pause_with_separate_stores` | 12 of 12; the link carries 1.77 times the file | 1.12 times with one store | [The file starts again](moving-load-between-gateways.md) |
| `standard_flow_on_connector_without_cpu_time` | 12 of 12; stalls of 1.4 to 2.0 s | No limit | [Open connections stay](connector-without-cpu-time.md) |
| `direct_messages_on_gateway_without_cpu_time` | 9 of 12; 1.4 to 16 s old with a tenth of the CPU time. Three earlier runs had 0.5, 17 and 18 s, against 0.5, 9 and 9 s with release 0.5 | No limit | Not traced. The vehicle probably stays, since that gateway answers and has too few vehicles to report a queue |
| `feed_with_late_gateway_after_outage` | 12 of 12 | That gateway is reachable | [The verdict waits only 2 s](feed-reset-after-an-outage-beside-a-cut.md) |
| `feed_at_upgrade_with_many_connections` | 12 of 12; 170 to 490 ms old with 9,000 connections | 86 ms with 450 | [The pause grows](upgrade-with-many-connections.md) |
| `idle_usage_of_only_modem_with_former_gateway` | 12 of 12; 1,280 to 1,410 MB a month | 670 MB without the connection | [Both gateways are probed](former-gateway-doubled-idle-usage.md) |
| `tunnel_downlink_after_loss_of_all_state` | 12 of 12 | The state directory stays | [The segment looks like a scan](tunnel-scan-with-data.md) |
| `tunnel_datagrams_at_silent_connector` | 12 of 12; 6 to 8% of the datagrams of 5 s | A pause of 0.3 s | [They may have arrived](tunnel-change-of-connector.md) |
| `known_issue_overload_of_movable_feeds_ends_behind_an_upstream_queue`, simulated | 59 and 5 stalls on two of eight seeds | `overload_ends_behind_an_upstream_queue_of_seconds` | [Not traced](routing-of-the-simulated-client.md) |
| `crash_among_stalling_gateways`, simulated | 500 to 630 ms old on three seeds | 230 to 360 ms without pauses | [Reported queues lengthen the timeouts](budget-for-a-new-route.md) |
| `overloaded_gateway_with_few_vehicles`, simulated | 72 to 97% of the video is on time on four of nine seeds | 100% with 54 vehicles instead of 18, on three seeds | [A worker reports a queue only from 12 vehicles](moving-load-between-gateways.md) |
| `restart_with_little_spare_capacity`, simulated | Uploads have a goodput of 65 to 68% over 30 s after the restart | 100% with twice the capacity | The backlog needs the spare capacity |
| `nat_reboot_with_little_spare_capacity`, simulated | About 4,350 stalls among 3,000 flows | None without the reboot | Probably the validation of 75 connections for each vehicle. The simulation limits packets, not CPU time, and the [benchmark](../docs/benchmarks.md#the-fleet) has only a few stalls |

## Markers that accept both results

| Test | Failed | Conclusion |
| --- | --- | --- |
| `gateway_crash_on_satellite` | 10 of 10, with 3.00 to 3.06 s against 2.95 | The margin is too small for a strict marker |
| `slow_link_failure_with_noq` | 8 of 24, with gaps of up to 5.0 s | It is open, and depends on timing |
| `uploads_in_an_upgrade_of_a_saturated_modem` | 6 of 10, with pauses of up to 1.6 s | The same. It is the uploads' share of [a full cell](upgrade-in-a-full-cell.md) |
| `crash_after_rebinding_and_queue_report` | 0 of 10 | [An earlier crash](crash-after-a-rebinding-and-a-queue-report.md) still shows the bug |
| `crash_after_pause_of_standby` | 0 of 10 | [It no longer reproduces](crash-after-a-pause-of-the-standby.md) |
| `uploads_after_gateway_faults` | 0 of 18, with at most 0.61 times the bound, even with two runs on one core | It no longer reproduces, so the known issues omit it |

The last three keep their markers, because a host that pauses for half a second would fail them.
