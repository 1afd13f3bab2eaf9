"""Open bugs of gateways and connectors near their capacity."""

import resource

import pytest
from entries import create_check, create_lab_run, run_entry

NEEDS_DESCRIPTORS = pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 20_000,
    reason="needs 20,000 file descriptors",
)

# fmt: off
ENTRIES = [
    create_lab_run("nat_reboot_with_little_spare_capacity", "simulate known_issues/nat_reboot_with_little_spare_capacity 1", "the rebindings exceed the spare capacity", strict=True),
    create_lab_run("overloaded_gateway_with_few_vehicles", "goals known_issues/overloaded_gateway_with_few_vehicles 3 5 7", "the gateway reports no overload", strict=True),
    create_lab_run("restart_with_little_spare_capacity", "goals known_issues/restart_with_little_spare_capacity 1", "uploads catch up slowly", strict=True),
    create_lab_run("crash_among_stalling_gateways", "goals known_issues/crash_among_stalling_gateways 1 2 3", "reported queues lengthen the timeouts", strict=True),
    create_check("separate_stores.check_upload_at_gateway_pause_with_separate_stores", "the file starts again in the other store"),
    create_check("connector_load.check_standard_flow_on_connector_without_cpu_time", "open connections stay on their connector"),
    create_check("gateway_load.check_direct_messages_on_gateway_without_cpu_time", "the vehicle may stay on a gateway that still answers"),
    create_check("connector_load.check_feed_at_upgrade_with_many_connections", "the pause grows with the connections", marks=[NEEDS_DESCRIPTORS]),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_capacity(command: list[str]) -> None:
    run_entry(command)
