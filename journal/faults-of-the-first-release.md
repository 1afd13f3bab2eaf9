# Faults of the first release

Commit 6558d14 was tried as users would, and about forty kinds of fault were found. This entry names the test of each, and records what
further inputs of the same kinds then broke. Tests are in `trenza-cli`'s `processes` unless a crate is named.

## Tests

Each kind has a test that fails on 6558d14. For those marked *, the test was copied into a checkout of that commit. The process tests were run against its program, where one hangs instead of failing.
The ALPN and renewal tests of the library need a newer API, and the lab's test was checked only when it was written.

| Fault | Test |
| --- | --- |
| A changed file is removed or reported as saved | `uploads::changed_files`, `spool::a_file_that_is_overwritten_…` |
| A receipt from a bare mount point | `another_directory_at_the_path_of_the_store_gives_no_receipt`, `a_bare_mount_point_gives_no_receipt_after_a_restart_without_state` |
| A temporary file is uploaded | `files_with_temporary_names_stay_until_they_are_renamed` |
| Bytes are lost after both half-closes | `a_socket_with_unread_data_stays_open_so_that_the_kernel_does_not_discard_it` |
| Stale delivery after a pause | `a_gateway_that_resumes_delivers_nothing_that_the_vehicle_has_abandoned`, `pauses::agent`, `pauses::connector` |
| An appended revocation list is ignored | `appended_revocation_lists_apply_and_survive_the_next_revocation` |
| S3 conflicts and slow completions | `s3_conflicts_on_a_free_name_are_retried`, `s3_completion_is_awaited_past_the_timeout_of_other_requests` |
| The key phase shows in timing * | `trenza-proto`: `forged_packet_costs_one_decryption_with_a_key_that_already_exists` |
| A private encoding of rustls is parsed * | `trenza-proto`: `ticket_holds_a_session_in_any_encoding` |
| A UDP reply has the wrong source | `a_wildcard_forward_replies_from_the_address_that_was_used` |
| Failover never ends | `agent_reconnects_after_both_gateways_lose_their_state` |
| A vehicle stays on a gateway that cannot serve it, or leaves its connections open there | `agent_leaves_a_gateway_without_an_uplink_and_notifies_it_afterwards`, `refused_service_moves_only_its_forward` |
| A wrong DNS answer | `wrong_dns_answer_is_retried_and_replaces_no_verified_address` |
| Only one address of a name is used | `every_address_of_a_host_name_is_a_gateway`, `every_address_of_a_services_name_is_tried` |
| Two addresses of one node | `ipv6_link_joins_the_connections_of_a_node_that_is_listed_twice` |
| A dropped 5-tuple | `link_whose_5_tuple_is_dropped_changes_its_port_and_an_outage_does_not` |
| A blocked or flooded log | `a_log_that_nobody_reads_blocks_neither_feeds_nor_the_exit`, `repeated_refusals_are_logged_ten_times_and_then_counted` |
| A listener uses up descriptors | `unfinished_http_requests_block_nothing_and_time_out` |
| Unfinished uploads fill the store | `uploads_that_together_exceed_the_store_complete_a_few_at_a_time` |
| The last connection ID goes to an old address * | `trenza-proto`: `migration_ids::last_id_…` |
| A short outage costs a foreign client a path * | `trenza-proto`: `short_outage_costs_no_path`; `trenza-interop`: `transfer_survives_a_short_outage_and_the_failure_of_the_other_links` |
| A wrong clock | `certificate_time` |
| A failover with noq hangs * | `trenza-proto`: `abandonment_reaches_a_peer_that_acknowledges_on_the_broken_path`, `server_that_only_receives_finds_a_broken_path` |
| `trenza check` disagrees with peers | `check_agrees_with_peers_about_names`, `check_names_a_version_1_revocation_list` |
| An interface's alternative name * | `trenza`: `link_may_name_an_interface_by_an_alternative_name` |
| SIGHUP ignores `gateways` | `sighup_applies_the_gateways_and_each_forward_moves_when_it_can` |
| Expiry is silent, and resets a renewed feed | `an_expiring_certificate_is_announced_and_its_refusals_back_off`; `trenza`: `renewed_certificates_take_over_without_closing_a_connection` |
| An abstract `NOTIFY_SOCKET` | `the_service_managers_socket_may_be_abstract` |
| The PROXY header | `the_proxy_header_names_the_vehicle_before_the_client_speaks`, `a_datagram_that_leaves_no_room_for_the_proxy_header_is_counted_and_logged` |
| Duplicate metric series | `forwards_that_differ_only_in_protocol_have_different_series` |
| Deep reordering * | `trenza-proto`: `late_packets_are_decrypted_and_keep_the_rate` |
| Half the rate beside return traffic * | `trenza-proto`: `matches_cubic_while_a_foreign_peer_fills_the_return_queue`; `trenza-interop`: `rate_in_both_directions_is_near_that_of_quinn_with_itself` |
| A fixed ALPN protocol | `trenza`: `both_ends_must_name_the_same_alpn_protocol` |
| A crash excuses any stall | `trenza-lab`: `crash_excuses_a_stall_for_30_s_with_a_link_and_a_node` |

One expectation was wrong: UDP cannot carry 65,507 bytes and a PROXY header, so the manual was corrected and the drop is logged.

## Further inputs

About 100 were tried on real processes in network namespaces. Most fixes had covered the reported program and direction, and no other.

| Input | What happened | Now |
| --- | --- | --- |
| A pause of an agent or a connector | Stale requests and datagrams | [Fixed](gateway-pauses.md#a-connector-or-agent-that-was-paused) |
| A list appended in UTF-16, or with a damaged or missing BEGIN line | The revoked vehicle was accepted, and `trenza check` passed | An error |
| A new list beside an unusable key; a list that first appears after the start | The vehicle was accepted | Applied |
| A gateway's credential files are unusable or block | It could not dial a connector again | It uses the credentials that it has |
| A wrong DNS answer for a service | New connections failed | The verified address stays as the last candidate |
| One gateway's packets to a service are dropped | New connections moved after 10 s, but the open feed stayed | It is reset and moves. A first fix also required silence, and missed a one-way fault |
| An alternative interface name of over 15 bytes | The configuration was refused | Resolved through netlink |
| Temporary names of gsutil and others | Uploaded | Five more patterns. Random suffixes, as those of `sed -i` and the AWS CLI, still need `spool_ignore_patterns` |
| SIGHUP after a change that needs a restart | Only "reloaded" | A warning names the keys |
| `NOTIFY_SOCKET` names no socket | The process exited | A warning |
| A gateway receives only packets under 600 bytes | A large request took 45 s or more | See the [known violations](../docs/promises.md#known-violations) |
| A store with 22 inodes and 16 uploads | All failed with an error; only bytes are reserved | Unchanged |
| A clock that stays 20 years ahead | No connection, because it cannot be told from an expiry | Unchanged |

Nothing broke with files changed through hard links, symbolic links or renamed directories; replaced spools; stores that were mounted over or partly deleted; readers that paused for 400 s
behind a connector; S3 answers that were 503, 200 with an error, cut short, or lost after the write; link-local, broadcast and multicast datagrams; a silent resolver; rejected 5-tuples; full, closed and
unread logs; a frozen state directory; or three kinds of unfinished HTTP request on all programs. Of 121 mechanical variants of configuration, PEM and revocation files, none crashed or was misread.

The Debian package was installed under systemd 252 in a container. All three units started and carried a connection through the connector and an upload. The connector's unit reloaded, refused
an invalid file and restarted after SIGKILL. The restart at a package upgrade was not run, because the image's `policy-rc.d` forbids it.

## A clean end after SIGTERM

One record showed a clean end after truncation when an agent of 6558d14 stopped. Each agent was stopped 500 times with eight open connections, six of which had a blocked writer beside their reader. A packet filter counted its FINs.

| Agent | FINs sent | End of file with a writer, of 3,000 | Of those, recorded before the writer's error | Without a writer, of 1,000 |
| --- | --- | --- | --- | --- |
| 6558d14 | 0 | 255 | 20 | 0 |
| Current | 0 | 318 | 12 | 0 |

In every such case the writer got ECONNRESET. Linux reports a reset once, to whichever call comes first, and a later read returns 0. The agent sent only RSTs, so there is nothing to fix in it.
