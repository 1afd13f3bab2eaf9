# A check of the tests that commits 64319c5 and 8a4a672 changed

By a model that wrote neither, from the diffs.

## `link_may_name_an_interface_by_an_alternative_name`

**How it showed.** It failed now and then: its second server bound the port before the first one's workers had exited. Each name now has its own network.

**Verdict: as strict.** Both names, the connection and the assertions are unchanged. The long name is no longer the interface's second alternative name, which nothing asserted, and the kernel resolves either alike.

## The UDP silence tests

**Verdict: less strict about silent addresses, as the [undone fix](udp-moves-without-a-fault.md) implies, and stricter about healthy ones.** None of these tests is in release 6fe6360.

| Test | Change | Verdict |
| --- | --- | --- |
| `a_one_way_flow_stays_after_a_handshake_of_ten_exchanges` | No longer expected to fail | Stricter |
| `one_way_flows_change_the_address_of_neither_open_nor_new_flows` | Renamed, with one more assertion | Stricter |
| `a_pause_with_outstanding_requests_is_not_silence`, `silence_does_not_move_a_flow_to_an_address_that_has_only_refused` | Removed | They guarded a rule that is gone. The two above fail if silence moves a flow, but have no pause |
| `a_flow_with_regular_replies_leaves_a_silent_address_once`, `requests_leave_an_address_that_has_stopped_answering` | Removed | Weaker, but declared: `requests_leave_an_address_that_falls_silent` and `udp_flow_on_silent_address` are expected to fail for open flows. None covers new flows |
| `requests_leave_an_address_that_falls_silent` | Ten replies precede the silence, not one | An easier case. `udp_flow_on_silent_address` still has the one reply |
| `requests_leave_a_silent_address_for_the_one_that_the_name_lists_now` | Removed | Weaker: no test shows that this bug is open |

The ten-exchange test and `requests_leave_an_address_that_falls_silent` feed the same events and expect opposite results, so no rule can pass both. A fix needs further evidence, such as a probe of the host.
