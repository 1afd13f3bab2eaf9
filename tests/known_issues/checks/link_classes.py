"""Vehicles with a link that `classes` restricts."""

import time

from flows import Flow, assert_delivery, start_flows
from relay import Link
from testbed import Service, Testbed, run_shell

FEED, COMMANDS = Service(7000, "realtime"), Service(7001)


def check_backup_as_only_link_of_class(has_trigger):
    """A backup link that alone carries a class recovers from a rebinding within the bound."""
    testbed, link = Testbed([FEED, COMMANDS]), Link(60, is_backup=has_trigger)
    testbed.start_agent([Link(40, classes=["realtime"]), link])
    downlink = Flow(*reversed(testbed.open_connection(COMMANDS)))
    downlink.send_message()
    time.sleep(3)
    testbed.relay.rebind_link(link)
    downlink.send_message()
    assert_delivery([downlink], link.compute_bound(), 10)


def check_stale_classes_after_interface_restarts(has_trigger):
    """A PATH_CLASSES frame that the satellite link delays does not bar a class on the modem."""
    modem = Link(40, address="10.9.0.1")
    satellite = Link(
        650,
        is_backup=True,
        classes=["realtime"] if has_trigger else None,
        address="10.9.0.2",
    )

    def change_addresses(command, links, delay_s):
        for link in links:
            run_shell(f"ip address {command} {link.address}/32 dev lo")
        time.sleep(delay_s)

    links = [modem, satellite]
    change_addresses("add", links, 0)
    testbed = Testbed([COMMANDS])
    testbed.start_agent(links)
    flows = start_flows(testbed.open_connection(COMMANDS), None)
    time.sleep(4)
    modem.is_blocked = satellite.is_blocked = True
    # The restarts use up the path IDs.
    for command in ["delete", "add"] * 8:
        change_addresses(command, links, 0.3)
    change_addresses("delete", links, 1)
    modem.is_blocked = satellite.is_blocked = False
    change_addresses("add", [satellite], 1.7)
    change_addresses("add", [modem], 5)
    for flow in flows:
        flow.send_message()
    assert_delivery(flows, modem.compute_bound(), 10)
