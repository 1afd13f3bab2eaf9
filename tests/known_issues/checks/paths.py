"""The addresses that a connection's paths use."""

import time

from flows import assert_delivery, start_flows
from relay import Link
from testbed import Service, Testbed

FEED = Service(7000, "realtime")


def check_rebinding_of_undersized_satellite_link(has_trigger):
    """A feed of small messages resumes within the bound after the rebinding of a long link with an MTU of 576 bytes."""
    testbed, satellite = Testbed([FEED]), Link(650)
    testbed.start_agent([satellite])
    flows = start_flows(testbed.open_connection(FEED), 0.2)
    time.sleep(8)
    satellite.mtu = 576 if has_trigger else 1500
    testbed.relay.rebind_link(satellite)
    assert_delivery(flows, satellite.compute_bound(), 8)
