"""Open bugs and regression checks of the IP tunnel."""

import os

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_check("tunnel.check_tunnel_connector_behind_a_third_gateway", "a request that waits at both gateways looks like one for an unused index", strict=True),
    create_check("tunnel_restarts.check_tunnel_slow_feed_at_connector_crash_after_outage", "the outage has raised the sender's estimate of the RTT", strict=True),
    create_regression("tunnel.check_tunnel_feed_beside_new_realtime_flows"),
    create_regression("tunnel.check_tunnel_uplink_feed_after_agent_restart"),
    create_regression("tunnel.check_tunnel_feed_at_cut_of_both_gateways"),
    create_regression("tunnel_limits.check_tunnel_flows_beyond_the_stream_limit"),
    create_regression("tunnel_limits.check_tunnel_queue_overflow"),
    create_regression("tunnel_restarts.check_tunnel_flows_after_agent_stop"),
    create_regression("tunnel_restarts.check_tunnel_flows_after_agent_loses_its_state"),
    create_regression("tunnel_restarts.check_tunnel_flows_after_only_connector_crashes"),
    create_regression("tunnel_restarts.check_tunnel_feeds_after_agent_and_connector_crash"),
    create_regression("tunnel_restarts.check_tunnel_scan_with_data"),
    create_regression("tunnel.check_tunnel_feed_after_upgrade_in_outage"),
    create_regression("tunnel.check_tunnel_datagram_age_after_upgrade_in_outage"),
    create_regression("tunnel.check_tunnel_segment_after_long_outage"),
    create_regression("tunnel.check_tunnel_datagrams_at_upgrade"),
    create_regression("tunnel.check_tunnel_flows_at_upgrades_that_change_workers"),
    create_regression("tunnel.check_tunnel_feeds_after_agent_restart"),
    create_regression("tunnel.check_tunnel_requests_opened_in_outage"),
    create_regression("tunnel.check_tunnel_feed_at_partition_after_crash"),
    create_regression("tunnel.check_tunnel_connector_behind_one_gateway"),
    create_regression("tunnel.check_tunnel_connectors_with_two_addresses"),
]
# fmt: on


@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")
@pytest.mark.parametrize("command", ENTRIES)
def test_tunnel(command: list[str]) -> None:
    run_entry(command)
