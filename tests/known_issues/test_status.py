"""Open bugs and regression checks of the status."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("status.check_status_with_hung_remote_service"),
    create_regression("status.check_status_with_hung_remote_udp_service"),
    create_regression("status.check_status_with_hung_device_bound_service"),
    create_regression("status.check_readiness_after_one_reconnect"),
    create_regression("status.check_status_with_hung_service_and_longer_retry"),
    create_regression("status.check_status_with_rejecting_service"),
    create_regression("status.check_every_status_with_rejecting_service"),
    create_regression("status.check_status_with_rejecting_service_and_closed_client"),
    create_regression("status.check_status_with_rejecting_service_and_half_closed_client"),
    create_regression("status.check_status_of_timely_udp_bursts"),
    create_check("history.check_stall_cause_with_all_gateways_paused", "it looks like a loss of coverage", strict=True),
    create_check("history.check_event_time_with_wrong_gateway_clock", "the vehicle takes the gateway's time", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_status(command):
    run_entry(command)
