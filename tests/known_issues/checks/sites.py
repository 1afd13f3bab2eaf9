"""Connector failover, and a connector's stop or upgrade beside a second fault."""

import contextlib
import signal
import socket
import time
from pathlib import Path

from flows import start_flows, wait_until
from relay import Link
from testbed import (
    Service,
    Testbed,
    cut_connector,
    drop_packets,
    require_condition,
    run_shell,
)

FEED = Service(7000, "realtime", has_connector=True)
RECORDS = Service(7001, has_connector=True)


def start_sites(gateway_count, link):
    """Starts two sites with one connector each, and a feed. Returns the testbed, its flows and the site of its connector."""
    testbed = Testbed([FEED], gateway_count, connector_count=2, is_started=False)
    for daemon in testbed.connectors + testbed.gateways:
        daemon.config["site"] = "ab"[daemon.index % 2]
        daemon.start_process()
    testbed.start_agent([link])
    # The agent learns the sites and dials its standby.
    time.sleep(10)
    flows = start_flows(testbed.open_connection(FEED))
    time.sleep(2)
    [site_index] = [
        connector.index
        for connector in testbed.connectors
        if connector.get_status()["services"][0]["active_count"]
    ]
    return testbed, flows, site_index


def send_message(service, vehicle_index=0):
    with socket.create_connection(
        (f"127.3.0.{vehicle_index + 1}", service.port)
    ) as client:
        client.sendall(b"message")


def assert_message(listener):
    received = b""
    listener.settimeout(20)
    with contextlib.suppress(TimeoutError, ConnectionResetError):
        received = listener.accept()[0].recv(100)
    assert received == b"message", "the message is lost"


def check_gateway_pause_after_partition(has_trigger):
    """A gateway's pause of 1.5 s resets no feed, also if it begins 1.4 s after a partition of the sites."""
    testbed, flows, site_index = start_sites(2, Link(40))
    if has_trigger:
        cut_connector(testbed.gateways[1 - site_index], testbed.connectors[site_index])
    time.sleep(1.4)
    testbed.gateways[site_index].pause_process(1.5)
    time.sleep(3)
    assert not any(flow.error for flow in flows), "the feed was reset"


def check_gateway_drain_during_partition(has_trigger):
    """A gateway's drain resets no feed while its site, which has a second gateway, is cut off from the other."""
    testbed = Testbed([FEED], gateway_count=4, connector_count=2, is_started=False)
    for daemon in testbed.connectors + testbed.gateways:
        daemon.config["site"] = "ab"[daemon.index % 2]
        daemon.start_process()
    # Only some orders of preference lead a vehicle to both gateways of the other site.
    agents = [testbed.start_agent() for _ in range(12)]
    time.sleep(10)
    connections = [testbed.open_connection(FEED, agent.index) for agent in agents]
    flows = [flow for sockets in connections for flow in start_flows(sockets)]
    for gateway in testbed.gateways if has_trigger else []:
        cut_connector(gateway, testbed.connectors[1 - gateway.index % 2])
    time.sleep(8)
    testbed.gateways[0].process.send_signal(signal.SIGTERM)
    time.sleep(8)
    assert not any(flow.error for flow in flows), "a feed was reset"


def check_site_loss_on_satellite(has_trigger):
    """With an RTT of 650 ms, a feed leaves a lost site within 9 s, also if that site has two gateways."""
    testbed, flows, site_index = start_sites(4 if has_trigger else 2, Link(650))
    for daemon in testbed.connectors + testbed.gateways:
        if daemon.index % 2 == site_index:
            daemon.process.send_signal(signal.SIGSTOP)
    assert wait_until(lambda: flows[0].error, 9), "the feed was not reset within 9 s"


def check_new_connection_at_upgrade_and_gateway_pause(has_trigger):
    """A new connection arrives within the bound if its gateway stops during a connector's upgrade."""
    testbed, link = Testbed([FEED], gateway_count=3), Link(100)
    testbed.start_agent([link])
    _flows = start_flows(testbed.open_connection(FEED))
    primary, connector = testbed.rank_gateways()[0], testbed.connectors[0].process
    if has_trigger:
        connector.send_signal(signal.SIGUSR2)
        log_path = Path("connector-0.log")
        require_condition(
            lambda: " upgrading" in log_path.read_text(), "upgrade", 0.001
        )
    # The gateway has learnt of the upgrade, and stops before the agent has its next session.
    time.sleep(0.06)
    primary.process.send_signal(signal.SIGSTOP)
    time.sleep(0.3)
    for _ in range(10):
        testbed.assert_new_connection(FEED, link.compute_bound())
        time.sleep(0.1)


def check_message_at_connector_failover(has_trigger):
    """A `realtime` message that is written and closed as its connector pauses for 5 s arrives."""
    testbed, _flows, site_index = start_sites(2, Link(40))
    connector = testbed.connectors[site_index].process
    connector.send_signal(signal.SIGSTOP)
    send_message(FEED)
    time.sleep(5 if has_trigger else 1)
    connector.send_signal(signal.SIGCONT)
    assert_message(testbed.listeners[FEED])


def check_messages_at_site_loss(has_trigger):
    """The messages of vehicles with an RTT of 650 ms arrive if their connector's whole site is cut off for 10 s."""
    testbed = Testbed([FEED], gateway_count=4, connector_count=2, is_started=False)
    for daemon in testbed.connectors + testbed.gateways:
        daemon.config["site"] = "ab"[daemon.index % 2]
        daemon.start_process()
    # Only some vehicles lose their message.
    agents = [testbed.create_agent([Link(650)]) for _ in range(12)]
    for agent in agents:
        agent.start_process()
    for agent in agents:
        require_condition(agent.is_connected, f"connection of {agent.name}")
    connections = [testbed.open_connection(FEED, agent.index) for agent in agents]
    _flows = [start_flows(sockets, 0.1) for sockets in connections]
    time.sleep(5)
    for daemon in [testbed.connectors[0], *testbed.gateways[::2]]:
        host = daemon.config["listen"].split(":")[0]
        drop_packets(f"ip daddr {host}")
        drop_packets(f"ip saddr {host}")
    for agent in agents:
        send_message(FEED, agent.index)
    time.sleep(10 if has_trigger else 1)
    run_shell("nft delete table ip faults")
    for _ in agents:
        assert_message(testbed.listeners[FEED])


def assert_message_after_outage(restarts_connector, restarts_gateway):
    testbed, link = Testbed([RECORDS]), Link(40)
    testbed.start_agent([link])
    _sockets = testbed.open_connection(RECORDS)
    link.is_blocked = True
    daemons = (
        testbed.connectors * restarts_connector + testbed.gateways * restarts_gateway
    )
    for daemon in daemons:
        daemon.stop_process(signal.SIGTERM)
        daemon.start_process()
    send_message(RECORDS)
    time.sleep(2)
    link.is_blocked = False
    assert_message(testbed.listeners[RECORDS])


def check_message_at_connector_restart_without_coverage(has_trigger):
    """A message that is written and closed in an outage arrives, although its connector has restarted before."""
    assert_message_after_outage(restarts_connector=has_trigger, restarts_gateway=False)


def check_message_at_backend_restart_without_coverage(has_trigger):
    """It also arrives if the gateway has restarted in the same outage."""
    assert_message_after_outage(restarts_connector=has_trigger, restarts_gateway=True)
