# Checks that were weaker than their promises

**Found by** independent reviews of the checker and of changed tests, by models. None showed as a failure, which was the problem.

| Check | What it let through | Replacement | Test with a planted violation |
| --- | --- | --- | --- |
| Stalls with `--programs` | Any stall of a connector, UDP or store flow during any node's fault | A fault excuses a flow until later data arrives; through a connector for at most 2 s, and a feed not at all | `node_fault_excuses_a_stall_of_the_programs_only_until_the_failover` |
| Stalls of stored uploads | 5 s more, always | The agent's report interval of 250 ms, and 5 s only while the store completes a file | `stored_upload_may_pause_only_while_the_store_completes_a_file` |
| Their goodput | 1 MiB that no store reported | Only reported bytes | `acknowledged_bytes_are_goodput_only_if_the_store_reports_them` |
| `healthy_path_close_count` with `--programs` | Everything | No value, so its check fails | `path_closes_have_no_value_in_a_run_of_the_programs` |
| `false_saved_bytes` | An expired frame that vanished without a reset | Each needs a skip by the sender or a reset at the receiver. Resets are counted, because one may precede the frame's header | `receipt_for_an_expired_frame_is_false_unless_it_was_reset_or_skipped` |
| A close after a pause of over 1.5 s | Also that of the only reachable node | Another node must have been reachable, as the verdict requires | `partition_excuses_a_close_only_if_it_is_long_and_counts_as_time_without_a_gateway` |
| Real runs with a late generator | Every stall | The lag counts as jitter in the bound | `late_generator_excuses_only_a_stall_that_its_lag_explains` |
| Expected failures | A script's own exception, a panic, any broken promise, a run without a report | Only exit code 11, for a stall or the expected message. A killed run is skipped | |

On 1,500 random schedules the stricter checker fails the same one as before. The lab still cannot see a PATH_RESPONSE, which would need the keys; the scripted peers do.

## What then failed

Each has an expected-failure test. The earlier limits stay beside them, so that these stalls cannot grow unnoticed.

- **Stored uploads** resume up to 1.6 times the bound after a gateway's pause of 3 s, on four cores shared with other runs; when those were lightly loaded the worst stall was 0.6 of the bound.
  The store's threads have a lower priority, which is the likely cause. No fix was tried.
- **`standard` streams** stall for up to 2.2 s when two gateways fail, and **video** for 1.3 to 1.5 s when its gateway loses the connector, against 1.09 s. Feeds keep the bound, which their test now asserts. No fix was tried.
- **Probes** repeat 6 kB in a lossless queue. The rule that prevented this [also withheld a stream's next byte](probe-collapse.md).
- **`handshakes_beside_a_feed`** fails on 12 of the seeds 1 to 700. `any_one_link_resumes_delivery_after_random_faults` passes on all seeds below 2,400.

Two first versions raised false alarms under load. An operator's kill is located by the node's last read, which was 0.44 s early, and a scheduled start is not yet a running gateway.

## An independent check

A model compared each exclusion with the earlier one. The other checks are as strict or stricter, and three were weaker in part.

- **The margin after a crash,** over 5 s for an operator's, excused a flow for up to 30 s if it delivered and then hung within the margin. That excuse again ends at the node's restart, and the test has such a stall.
- **The tests' 5 s for uploads** had become a ratio, and came on top of the report interval: up to 6.2 s. It is now under 5 s. It still adds to the time in which a store completes a file, which the earlier 5 s included.
- **The 2 s after a total outage** lie within the earlier 30 s for a flow that was active at the crash and has delivered nothing since. For other flows they are new. They stay, because no gateway runs yet at its scheduled start.
