"""Open bugs and regression checks of failover."""

import pytest
from entries import (
    NEEDS_WHOLE_MACHINE,
    create_check,
    create_entry,
    create_lab_regression,
    create_regression,
    run_entry,
)

# fmt: off
ENTRIES = [
    create_regression("stalls.check_idle_stream_after_loss_of_connector"),
    create_regression("stalls.check_uplink_beside_backlog_of_replies"),
    create_regression("stalls.check_aborts_of_a_barred_class"),
    create_regression("stalls.check_backup_beside_unused_bulk_session"),
    create_regression("stalls.check_idle_stream_at_loss_of_connector"),
    create_regression("stalls.check_idle_stream_after_two_losses_of_connector"),
    create_regression("stalls.check_failover_after_connector_outage"),
    create_regression("stalls.check_crash_of_the_standbys_gateway"),
    create_regression("stalls.check_return_to_a_restarted_gateway"),
    create_regression("stalls.check_failover_after_connector_outage_and_two_losses"),
    create_regression("stalls.check_second_connector_outage"),
    create_regression("stalls.check_idle_stream_after_failed_probe"),
    create_regression("stalls.check_idle_stream_at_gateway_crash"),
    create_regression("stalls.check_standard_stream_at_crash_with_medium_rtt"),
    create_regression("direct.check_new_direct_connection_at_uplink_cut"),
    create_regression("direct.check_direct_connections_at_gateway_pause"),
    create_check("stalls.check_direct_flow_at_uplink_cut", "the flow waits for the verdict", strict=True),
    create_check("stalls.check_direct_flow_with_links_to_different_gateways", "the flow waits for the verdict", strict=True),
    create_regression("stalls.check_backup_beside_isolated_gateway"),
    create_check("stalls.check_gateway_crash_on_satellite", "the verdict and the handshake take too many round trips"),
    create_check("stalls.check_class_failover_on_satellite", "the verdict on a live gateway takes twice as long", strict=True),
    create_entry("slow_link_failure_with_noq", "run_cargo.py interop noq_tests::known_issue_feed_continues_after_the_failure_of_a_slow_link a gap of", "a noq client may answer too late to keep its path"),
    create_lab_regression("nat_reboot_at_full_size", "tun nat_reboot 1", marks=NEEDS_WHOLE_MACHINE),
    create_check("idle_usage.check_idle_usage_with_connection_on_former_gateway", "the vehicle probes both gateways", strict=True),
    create_check("idle_usage.check_idle_usage_of_only_modem_with_former_gateway", "the vehicle probes both gateways", strict=True),
    create_check("returns.check_return_with_backlog_and_new_connections", "an open standard stream waits for the new connections", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_failover(command):
    run_entry(command)
