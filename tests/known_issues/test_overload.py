"""Open bugs and regression checks of overloaded gateways."""

import pytest
from entries import create_check, create_lab_run, run_entry

# fmt: off
ENTRIES = [
    create_check("stalls.check_crash_after_pause_of_standby", "fixed, but a busy host can exceed the bound"),
    create_check("stalls.check_crash_after_rebinding_and_queue_report", "fixed, but a busy host can exceed the bound"),
    create_check("stalls.check_crash_at_rebinding_after_queue_report", "the standby may learn of the rebinding too late"),
    create_check("stalls.check_video_with_repeated_pauses", "the links stop at their acknowledgment timeout", strict=True),
    create_lab_run("uploads_after_gateway_faults", "programs ../crates/trenza-lab/tests/gateway_faults 3", "a busy host can delay uploads past the bound"),
    create_lab_run("pause_behind_a_packet_limit", "simulate regressions/pause_behind_a_packet_limit 7001 1 2", "a status flow stalls on some seeds", strict=True),
    create_lab_run("node_added_beside_a_full_one", "simulate regressions/node_added_beside_a_full_one 7001 1 2", "status flows stall", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_overload(command):
    run_entry(command)
