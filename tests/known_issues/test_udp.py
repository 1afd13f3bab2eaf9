"""Open bugs and regression checks of UDP forwards."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("forwarding.check_pause_during_udp_open"),
    create_check("forwarding.check_udp_port_reuse_after_silence", "a silent port looks unused", strict=True),
    create_check("forwarding.check_udp_flow_on_silent_address", "the flow is taken for a one-way flow", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_udp(command):
    run_entry(command)
