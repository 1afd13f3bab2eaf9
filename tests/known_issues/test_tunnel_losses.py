"""Open bugs of the IP tunnel after the loss of a connector or of state."""

import os

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("tunnel_losses.check_tunnel_downlink_after_loss_of_all_state", "the segment looks like a scan", strict=True),
    create_check("tunnel_losses.check_tunnel_young_connection_after_crash", "the agent has not saved the server yet"),
    create_check("tunnel_losses.check_tunnel_datagrams_at_silent_connector", "datagrams that may have arrived are not repeated"),
]
# fmt: on


@pytest.mark.skipif(not os.access("/dev/net/tun", os.W_OK), reason="needs /dev/net/tun")
@pytest.mark.parametrize("command", ENTRIES)
def test_tunnel_losses(command: list[str]) -> None:
    run_entry(command)
