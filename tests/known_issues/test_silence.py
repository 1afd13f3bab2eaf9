"""Open bugs of silent connectors and services, of drains, and of satellite links."""

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("silence.check_feed_at_long_connector_pause", "the pause is taken for a failure", strict=True),
    create_check("silence.check_feed_at_rejecting_filter_before_all_gateways", "the filter is taken for a crash", strict=True),
    create_check("silence.check_standard_connection_at_silent_connector", "the failure is taken for a pause", strict=True),
    create_check("silence.check_udp_flow_on_silent_address_without_reply_timeout", "a healthy service need not reply", strict=True),
    create_check("drains.check_standard_connection_of_vehicle_started_in_drain", "a draining gateway accepts only feeds", strict=True),
    create_check("satellite.check_reset_after_agent_restart_on_satellite", "the liveness check follows the new handshakes", strict=True),
    create_check("satellite.check_datagram_age_at_stall_of_satellite", "the time in a link's queue may not count"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_silence(command: list[str]) -> None:
    run_entry(command)
