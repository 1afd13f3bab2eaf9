"""Vehicles that do not use a gateway or an address that works."""

import time

from flows import (
    assert_delivery,
    start_flows,
)
from relay import Link
from testbed import (
    Service,
    Testbed,
    cut_connector,
)

FEED = Service(7001, "realtime", has_connector=True)


def check_connector_behind_third_gateway(has_trigger):
    """A stream survives while only the third gateway reaches its connector, which is one of two."""
    testbed, modem = Testbed([FEED], gateway_count=3, connector_count=2), Link(30)
    testbed.start_agent([modem])
    flows = start_flows(testbed.open_connection(FEED))
    time.sleep(3)
    gateways = testbed.rank_gateways()
    connector = max(
        testbed.connectors,
        key=lambda node: node.get_status()["services"][0]["active_count"],
    )
    modem.is_blocked = True
    for gateway in gateways[: 2 if has_trigger else 1]:
        cut_connector(gateway, connector)
    time.sleep(8)
    modem.is_blocked = False
    assert_delivery(flows, modem.compute_bound(), 25)
