"""Regression checks of UDP forwards."""

import pytest
from entries import NEEDS_LOOP_DEVICE, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("udp.check_udp_ports_after_power_loss_in_slow_sync", [NEEDS_LOOP_DEVICE]),
    create_regression("udp.check_udp_first_flows_with_frozen_state", [NEEDS_LOOP_DEVICE]),
    create_regression("udp.check_udp_flows_with_frozen_state_after_an_hour", [NEEDS_LOOP_DEVICE]),
    create_regression("udp.check_udp_ports_after_reboot_with_read_only_state"),
    create_regression("udp.check_udp_replies_of_local_service_with_read_only_state"),
    create_regression("udp.check_udp_ports_after_reboot_without_records"),
    create_regression("forwarding.check_pause_during_udp_open"),
    create_regression("udp.check_udp_burst_after_thousands_of_flows"),
    create_regression("udp.check_udp_port_reuse_after_silence"),
    create_regression("udp.check_udp_ports_after_crash_and_reboot"),
    create_regression("udp.check_udp_ports_between_users"),
    create_regression("udp.check_udp_ports_after_lost_records"),
    create_regression("udp.check_udp_ports_without_writable_storage"),
    create_regression("udp.check_udp_share_of_busy_vehicle"),
    create_regression("udp.check_udp_refusal_count_after_reload"),
    create_regression("udp.check_udp_reply_from_another_port"),
    create_regression("udp.check_udp_late_datagram_of_another_service"),
    create_regression("udp.check_udp_reply_from_link_local_address"),
    create_regression("forwarding.check_udp_flow_on_silent_address"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_udp(command):
    run_entry(command)
