"""Checks of TCP forwards."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("stops.check_stopping_agent_refuses_clients"),
    create_regression("stops.check_message_during_connector_restart"),
    create_check("stops.check_stop_cuts_off_lan_message", "the agent has not seen the FIN, so the stop does not wait"),
    create_check("stops.check_stop_delays_lan_video", "the stream looks like a long message"),
    create_regression("forwarding.check_connection_burst_to_distant_service"),
    create_regression("forwarding.check_connection_burst_to_two_addresses"),
    create_regression("forwarding.check_connection_bursts_of_two_outages"),
    create_regression("forwarding.check_failover_from_overloaded_service"),
    create_regression("forwarding.check_long_connection_burst"),
    create_regression("forwarding.check_burst_rate_with_two_addresses"),
    create_regression("forwarding.check_feed_beside_another_vehicles_burst"),
    create_regression("forwarding.check_no_loss_beside_another_vehicles_burst"),
    create_regression("forwarding.check_feed_loses_nothing_beside_other_backlogs"),
    create_regression("forwarding.check_outage_backlog_on_slow_link"),
    create_regression("forwarding.check_burst_with_one_hung_address"),
    create_regression("forwarding.check_failover_from_overload_with_batches"),
    create_regression("forwarding.check_response_before_reset"),
    create_regression("forwarding.check_realtime_response_before_reset"),
    create_regression("forwarding.check_response_after_client_half_close"),
    create_regression("forwarding.check_realtime_response_after_client_half_close"),
    create_regression("forwarding.check_dropped_handshake_of_silent_client"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_tcp(command):
    run_entry(command)
