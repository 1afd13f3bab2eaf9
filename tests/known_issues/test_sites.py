"""Open bugs and regression checks of sites, and of a connector's stop or upgrade."""

import pytest
from entries import create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("sites.check_gateway_pause_after_partition"),
    create_regression("sites.check_gateway_drain_during_partition"),
    create_regression("sites.check_site_loss_on_satellite"),
    create_regression("sites.check_new_connection_at_upgrade_and_gateway_pause"),
    create_regression("sites.check_message_at_connector_restart_without_coverage"),
    create_regression("sites.check_message_at_backend_restart_without_coverage"),
    create_regression("sites.check_message_at_connector_failover"),
    create_regression("sites.check_messages_at_site_loss"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_sites(command: list[str]) -> None:
    run_entry(command)
