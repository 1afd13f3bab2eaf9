"""Connections whose failure is reported late, or falsely."""

import contextlib
import select
import signal
import time

from checks.connectors import SERVICE, find_active_connector
from flows import is_reset
from relay import Link
from testbed import Service, Testbed, cut_connector, require_condition, run_shell

DIRECT_FEED = Service(7000, "realtime")


def check_new_node_id_in_copied_directory(has_trigger):
    """A gateway that restarts with a copy of its state directory and another `node_id` resets old connections at once."""
    testbed, modem = Testbed([DIRECT_FEED]), Link(60)
    gateway = testbed.gateways[0]
    testbed.start_agent([modem])
    vehicle_socket, _service_socket = testbed.open_connection(DIRECT_FEED)
    gateway.stop_process()
    gateway.config["node_id"] += 1
    if has_trigger:
        run_shell(f"cp -a {gateway.config['state_directory']} copy.state")
        gateway.config["state_directory"] = "copy.state"
    gateway.start_process()
    with contextlib.suppress(ConnectionResetError):
        vehicle_socket.sendall(b"message")
        assert is_reset(vehicle_socket, modem.compute_bound()), (
            f"no reset within {modem.compute_bound()} s"
        )


def check_crash_without_return(has_trigger):
    """A service learns within 30 s of the crash of an agent that stays off."""
    testbed = Testbed([DIRECT_FEED])
    agent = testbed.start_agent()
    _vehicle_socket, service_socket = testbed.open_connection(DIRECT_FEED)
    agent.stop_process(signal.SIGKILL if has_trigger else signal.SIGTERM)
    assert is_reset(service_socket, 30), "no reset within 30 s"


def assert_feed_survives_outage_and_cut(
    has_trigger: bool, is_cut_first: bool, outage_s: float, delay_s: float = 0.5
) -> None:
    """Only the third gateway hears the feed's connector, and the vehicle reaches it `delay_s` after the others."""
    testbed, modem = Testbed([SERVICE], gateway_count=3, connector_count=2), Link(60)
    testbed.start_agent([modem])
    vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    time.sleep(3)
    connector = find_active_connector(testbed)
    *cut_gateways, third = testbed.rank_gateways()
    modem.is_blocked = not is_cut_first
    if has_trigger:
        modem.blocked_gateways = {third.index}
    for gateway in cut_gateways:
        cut_connector(gateway, connector)
    if is_cut_first:
        time.sleep(0.8)
        modem.is_blocked = True
    time.sleep(outage_s)
    downlink_time, modem.is_blocked = modem.busy_until[0], False
    require_condition(
        lambda: modem.busy_until[0] != downlink_time, "answer after the outage", 0.005
    )
    time.sleep(delay_s)
    modem.blocked_gateways = set()
    assert not select.select([vehicle_socket], [], [], 5)[0], "the feed was reset"
    vehicle_socket.sendall(b"sample")
    service_socket.settimeout(30)
    assert service_socket.recv(100) == b"sample"


def check_feed_at_cut_during_outage(has_trigger: bool) -> None:
    """The reports of a cut that arrive at the vehicle's return do not outpace a gateway that hears the connector."""
    assert_feed_survives_outage_and_cut(has_trigger, is_cut_first=False, outage_s=6)


def check_feed_at_outage_during_cut(has_trigger: bool) -> None:
    """Neither do the answers to queries of an outage in which the dial to that gateway has timed out."""
    assert_feed_survives_outage_and_cut(has_trigger, is_cut_first=True, outage_s=35)


def check_feed_with_late_gateway_after_outage(has_trigger: bool) -> None:
    """The feed also survives if the vehicle reaches that gateway only 8 s after the others."""
    assert_feed_survives_outage_and_cut(
        has_trigger, is_cut_first=False, outage_s=6, delay_s=8
    )
