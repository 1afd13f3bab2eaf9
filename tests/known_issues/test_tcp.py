"""Open bugs and regression checks of TCP forwards."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_check("forwarding.check_connection_burst_to_distant_service", "the full accept queue drops the last ACK of a handshake"),
    create_regression("forwarding.check_connection_burst_to_two_addresses"),
    create_regression("forwarding.check_connection_bursts_of_two_outages"),
    create_regression("forwarding.check_failover_from_overloaded_service"),
    create_check("forwarding.check_long_connection_burst", "the burst looks like an overload"),
    create_check("forwarding.check_burst_rate_with_two_addresses", "one attempt is repeated at a time"),
    create_check("forwarding.check_feed_beside_another_vehicles_burst", "a dropped attempt is first repeated after 0.8 s"),
    create_regression("forwarding.check_no_loss_beside_another_vehicles_burst"),
    create_check("forwarding.check_feed_loses_nothing_beside_other_backlogs", "the feed's queue grows while the backlogs shrink"),
    create_check("forwarding.check_outage_backlog_on_slow_link", "the slowly arriving backlog may look like an overload"),
    create_check("forwarding.check_burst_with_one_hung_address", "an attempt to the hung address holds the vehicle's permit"),
    create_check("forwarding.check_failover_from_overload_with_batches", "the queue shrinks between batches"),
    create_regression("forwarding.check_response_before_reset"),
    create_regression("forwarding.check_realtime_response_before_reset"),
    create_regression("forwarding.check_response_after_client_half_close"),
    create_regression("forwarding.check_realtime_response_after_client_half_close"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_tcp(command):
    run_entry(command)
