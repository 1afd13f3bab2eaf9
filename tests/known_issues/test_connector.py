"""Checks of what a gateway concludes about its connectors."""

import pytest
from entries import create_regression, run_entry

ENTRIES = [
    create_regression("forwarding.check_connector_behind_rejecting_filter"),
    create_regression("connectors.check_connectors_behind_one_address"),
    create_regression("connectors.check_crash_beside_another_connector"),
    create_regression("connectors.check_feed_through_crash_of_only_connector"),
    create_regression("connectors.check_rejecting_filter_before_two_gateways"),
    create_regression("connectors.check_rejecting_filter_without_liveness_port"),
    create_regression("connectors.check_message_during_connector_outage"),
    create_regression("connectors.check_rejecting_filter_beside_another_connector"),
    create_regression("connectors.check_cut_of_three_gateways"),
    create_regression("connectors.check_feed_at_return_of_backend_network"),
    create_regression("connectors.check_feed_at_gateway_start_without_backend_network"),
    create_regression("connectors.check_restart_of_only_gateway_that_lists_connector"),
    create_regression("connectors.check_agent_restart_with_change_of_connector"),
    create_regression("connectors.check_gateway_restart_beside_paused_connector"),
    create_regression("connectors.check_restart_of_only_gateway_that_hears_connector"),
    create_regression("connectors.check_second_agent_on_another_connector"),
]


@pytest.mark.parametrize("command", ENTRIES)
def test_connector(command: list[str]) -> None:
    run_entry(command)
