"""Open bugs and regression checks of the status."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_check("forwarding.check_readiness_with_hung_remote_service", "the service's kernel acknowledges"),
    create_check("forwarding.check_readiness_with_hung_remote_udp_service", "services give no receipts", strict=True),
    create_regression("status.check_readiness_after_one_reconnect"),
    create_regression("status.check_status_with_hung_service_and_longer_retry"),
    create_regression("status.check_readiness_with_rejecting_service"),
    create_check("status.check_every_status_with_rejecting_service", "the client's FIN can precede the reset"),
    create_regression("status.check_readiness_with_rejecting_service_and_closed_client"),
    create_check("status.check_readiness_with_rejecting_service_and_half_closed_client", "both FINs can precede the reset"),
    create_regression("status.check_status_of_timely_udp_bursts"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_status(command):
    run_entry(command)
