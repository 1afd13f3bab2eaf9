"""Open bugs of the IP tunnel."""

import os

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_check("tunnel.check_tunnel_feed_after_upgrade_in_outage", "the feeds wait for TCP's next retransmission"),
    create_check("tunnel.check_tunnel_segment_after_long_outage", "an expiry discards all segments of over 75 s"),
    create_check("tunnel.check_tunnel_datagrams_at_upgrade", "the upgrade resets the tunnel's streams"),
    create_check("tunnel.check_tunnel_requests_opened_in_outage", "the queued SYN lengthens TCP's retransmission timeout"),
    create_regression("tunnel.check_tunnel_feed_at_partition_after_crash"),
    create_regression("tunnel.check_tunnel_connector_behind_one_gateway"),
    create_regression("tunnel.check_tunnel_connectors_with_two_addresses"),
]
# fmt: on


@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")
@pytest.mark.parametrize("command", ENTRIES)
def test_tunnel(command: list[str]) -> None:
    run_entry(command)
