"""What a gateway concludes about the process at a connector's address."""

import copy
import select
import signal
import socket
import time
from pathlib import Path

from flows import wait_until
from relay import Link
from testbed import (
    CONNECTOR_PORT,
    Daemon,
    Service,
    Testbed,
    add_filter_rule,
    cut_connector,
    drop_packets,
    require_condition,
    run_shell,
)

SERVICE = Service(7000, "realtime", has_connector=True)


def find_active_connector(testbed: Testbed) -> Daemon:
    [active] = [
        each
        for each in testbed.connectors
        if each.get_status()["services"][0]["active_count"]
    ]
    return active


def check_connectors_behind_one_address(has_trigger: bool) -> None:
    """The log and the status say that a balancer gives a gateway's connections to different connectors."""
    testbed = Testbed([SERVICE], connector_count=2, is_started=False)
    targets = f"0 : 127.5.0.1, 1 : 127.5.0.{2 if has_trigger else 1}"
    run_shell(
        "nft 'add table ip balancer; add chain ip balancer output { type nat hook output priority 0; }; "
        f"add rule ip balancer output ip daddr 127.5.0.9 ip protocol udp dnat to numgen inc mod 2 map {{ {targets} }}'"
    )
    [gateway] = testbed.gateways
    gateway.config["services"][0]["connectors"] = [f"127.5.0.9:{CONNECTOR_PORT}"]
    for daemon in [*testbed.connectors, gateway]:
        daemon.start_process()
    testbed.start_agent()
    testbed.assert_new_connection(SERVICE, 30)

    def is_reported() -> bool:
        texts = [
            str(gateway.get_status()["connectors"][0]["last_error"]),
            Path("gateway-0.log").read_text(),
        ]
        return all("several connectors answer" in text for text in texts)

    assert bool(wait_until(is_reported, 30 if has_trigger else 3)) == has_trigger


def check_crash_beside_another_connector(has_trigger: bool) -> None:
    """With or without another connector, an ICMP error ends a crashed one before its connection times out."""
    testbed = Testbed([SERVICE], connector_count=2 if has_trigger else 1)
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(SERVICE)
    find_active_connector(testbed).stop_process()
    assert select.select([vehicle_socket], [], [], 30)[0], "the vehicle got no reset"
    log = Path("gateway-0.log")
    require_condition(
        lambda: "no process listens" in log.read_text(), "report of the closed port"
    )
    first_error = next(
        line for line in log.read_text().splitlines() if "connector unreachable" in line
    )
    assert "no process listens" in first_error, first_error


def check_feed_through_crash_of_only_connector(has_trigger: bool) -> None:
    """A feed that reconnects at its reset loses only the first samples of its connector's absence."""
    testbed = Testbed([SERVICE], gateway_count=3)
    testbed.start_agent()
    client, _service_socket = testbed.open_connection(SERVICE)
    time.sleep(2)
    [connector] = testbed.connectors
    connector.stop_process(signal.SIGKILL if has_trigger else signal.SIGTERM)
    samples = bytes(range(80))
    for sample in samples:
        try:
            client.sendall(bytes([sample]))
        except OSError:
            client = socket.create_connection(("127.3.0.1", SERVICE.port))
            client.sendall(bytes([sample]))
        time.sleep(0.1)
    client.close()
    connector.start_process()
    listener = testbed.listeners[SERVICE]
    assert select.select([listener], [], [], 20)[0], "every sample was lost"
    received = listener.accept()[0].makefile("rb").read()
    # The reset takes about a second, and a loaded machine gets three.
    assert received.endswith(samples[30:]), list(received)


def assert_streams_use_third_gateway(connector_count: int, verdict: str) -> None:
    """For 10 s, a filter applies `verdict` to two gateways' packets to a connector, and drops its answers."""
    services = [SERVICE, Service(7001, has_connector=True)]
    testbed = Testbed(services, gateway_count=3, connector_count=connector_count)
    testbed.start_agent()
    connections = [testbed.open_connection(service) for service in services]
    time.sleep(3)
    host = find_active_connector(testbed).config["listen"].split(":")[0]
    assert_streams_survive_filter(
        connections, host, testbed.rank_gateways()[:2], verdict
    )


def assert_streams_survive_filter(
    connections: list[tuple[socket.socket, socket.socket]],
    host: str,
    gateways: list[Daemon],
    verdict: str,
) -> None:
    group_ids = ", ".join(str(gateway.group_id) for gateway in gateways)
    add_filter_rule(
        "output", f"meta skgid {{ {group_ids} }} ip daddr {host} ct mark set 1"
    )
    time.sleep(1)
    drop_packets(f"ct mark 1 udp sport {CONNECTOR_PORT}")
    add_filter_rule("input", f"ct mark 1 udp dport {CONNECTOR_PORT} {verdict}")
    time.sleep(10)
    for sockets in connections:
        assert not select.select(sockets, [], [], 0)[0], "a connection was reset"
        sockets[0].sendall(b"request")
        sockets[1].settimeout(30)
        assert sockets[1].recv(100) == b"request"


def check_rejecting_filter_before_two_gateways(has_trigger: bool) -> None:
    """Idle streams continue through a third gateway, although the other two get ICMP errors."""
    assert_streams_use_third_gateway(1, "reject" if has_trigger else "drop")


def check_rejecting_filter_beside_another_connector(has_trigger: bool) -> None:
    """They do so too if those two gateways reach another connector of the service."""
    assert_streams_use_third_gateway(2, "reject" if has_trigger else "drop")


def check_rejecting_filter_without_liveness_port(has_trigger: bool) -> None:
    """A stream continues through the only one of eight gateways that gets no ICMP errors, although no TCP connection shows that its connector lives."""
    testbed = Testbed([SERVICE], gateway_count=8, is_started=False)
    host = testbed.connectors[0].config["listen"].split(":")[0]
    if has_trigger:
        drop_packets(f"ip daddr {host} ip protocol tcp")
    for daemon in testbed.connectors + testbed.gateways:
        daemon.start_process()
    testbed.start_agent([Link(60)])
    connection = testbed.open_connection(SERVICE)
    time.sleep(3)
    # An agent dials only its best four gateways at its start.
    [unused, *_] = [
        each for each in testbed.gateways if not each.get_status()["vehicles"]
    ]
    others = [each for each in testbed.gateways if each is not unused]
    assert_streams_survive_filter([connection], host, others, "reject")


def assert_feed_survives_cut(gateway_count: int, cut_count: int) -> None:
    """`cut_count` gateways, the primary and the standby among them, reach only another connector than the feed's."""
    testbed = Testbed([SERVICE], gateway_count=gateway_count, connector_count=2)
    testbed.start_agent([Link(60)])
    connection = testbed.open_connection(SERVICE)
    time.sleep(3)
    host = find_active_connector(testbed).config["listen"].split(":")[0]

    def count_connections(gateway: Daemon) -> int:
        return int(gateway.get_status()["transport"]["connection_count"])

    require_condition(
        lambda: sum(count_connections(each) > 0 for each in testbed.gateways) == 2,
        "state with one primary and one standby gateway",
    )
    gateways = sorted(testbed.gateways, key=count_connections, reverse=True)
    assert_streams_survive_filter([connection], host, gateways[:cut_count], "drop")


def check_cut_of_three_gateways(has_trigger: bool) -> None:
    """A feed continues through the only one of four gateways that reaches its connector."""
    assert_feed_survives_cut(4, 3 if has_trigger else 2)


def check_message_during_connector_outage(has_trigger: bool) -> None:
    """A message that is written and closed 3 s after a connector's crash waits for the next process."""
    testbed = Testbed([SERVICE], gateway_count=2)
    testbed.start_agent()
    _connection = testbed.open_connection(SERVICE)
    testbed.connectors[0].stop_process(
        signal.SIGKILL if has_trigger else signal.SIGTERM
    )
    time.sleep(3)
    with socket.create_connection(("127.3.0.1", SERVICE.port)) as client:
        client.sendall(b"message")
    time.sleep(1)
    testbed.connectors[0].start_process()
    listener = testbed.listeners[SERVICE]
    assert select.select([listener], [], [], 20)[0], "the message was lost"
    assert listener.accept()[0].recv(100) == b"message"


def assert_feed_survives_backend_outage(has_other: bool, has_restart: bool) -> None:
    """A gateway reaches no connector for longer than `failover_timeout_ms`, and then hears the feed's connector after the other one."""
    testbed = Testbed([SERVICE], connector_count=2 if has_other else 1)
    testbed.start_agent()
    vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    host = find_active_connector(testbed).config["listen"].split(":")[0]
    [gateway] = testbed.gateways
    if has_restart:
        gateway.stop_process()
    for field in ("saddr", "daddr"):
        drop_packets(f"ip {field} 127.5.0.0/24")
    if has_restart:
        gateway.start_process()
    time.sleep(4 if has_restart else 8)
    rules = [
        f"add rule ip faults input ip {field} {host} drop"
        for field in ("saddr", "daddr")
    ]
    run_shell(f"nft 'flush chain ip faults input; {'; '.join(rules)}'")

    def hears_connector() -> bool:
        connectors = gateway.get_status()["connectors"]
        return any(each["state"] == "connected" for each in connectors)

    if has_other:
        require_condition(hears_connector, "connection to the other connector")
    run_shell("nft flush ruleset")
    assert not select.select([vehicle_socket], [], [], 5)[0], "the feed was reset"
    vehicle_socket.sendall(b"sample")
    service_socket.settimeout(30)
    assert service_socket.recv(100) == b"sample"


def check_feed_at_return_of_backend_network(has_trigger: bool) -> None:
    """The time in which a gateway has heard no connector is no reason to leave one."""
    assert_feed_survives_backend_outage(has_trigger, has_restart=False)


def check_feed_at_gateway_start_without_backend_network(has_trigger: bool) -> None:
    """Neither is it for a gateway that has never heard the feed's connector."""
    assert_feed_survives_backend_outage(has_trigger, has_restart=True)


def check_restart_of_only_gateway_that_lists_connector(has_trigger: bool) -> None:
    """A feed waits for that gateway, although the other one has an outdated list and offers another connector."""
    testbed = Testbed([SERVICE], gateway_count=2, connector_count=2, is_started=False)
    updated, outdated = testbed.gateways
    old_connector, new_connector = testbed.connectors
    if has_trigger:
        outdated.config["services"] = copy.deepcopy(outdated.config["services"])
        outdated.config["services"][0]["connectors"].pop()
    for daemon in [new_connector, *testbed.gateways]:
        daemon.start_process()
    testbed.start_agent()
    vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    old_connector.start_process()
    time.sleep(6)
    updated.stop_process(signal.SIGTERM)
    time.sleep(3)
    updated.start_process()
    assert not select.select([vehicle_socket], [], [], 5)[0], "the feed was reset"
    vehicle_socket.sendall(b"sample")
    service_socket.settimeout(30)
    assert service_socket.recv(100) == b"sample"


def check_restart_of_only_gateway_that_hears_connector(has_trigger: bool) -> None:
    """A feed outlasts that gateway's crash and immediate restart, although the other one has long given the connector up."""
    testbed = Testbed([SERVICE], gateway_count=2, connector_count=2)
    testbed.start_agent([Link(40), Link(70)])
    vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    time.sleep(4)
    primary = testbed.find_gateway(SERVICE)
    if has_trigger:
        standby = testbed.gateways[1 - primary.index]
        cut_connector(standby, find_active_connector(testbed), 2)
    time.sleep(8)
    primary.stop_process()
    primary.start_process()
    assert not select.select([vehicle_socket], [], [], 5)[0], "the feed was reset"
    vehicle_socket.sendall(b"sample")
    service_socket.settimeout(30)
    assert service_socket.recv(100) == b"sample"


def check_gateway_restart_beside_paused_connector(has_trigger: bool) -> None:
    """A feed leaves a silent connector before 15 s of refusals, although its only gateway has restarted meanwhile."""
    testbed = Testbed([SERVICE], connector_count=2)
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(SERVICE)
    time.sleep(2)
    find_active_connector(testbed).process.send_signal(signal.SIGSTOP)
    if has_trigger:
        testbed.gateways[0].stop_process()
        testbed.gateways[0].start_process()
    assert select.select([vehicle_socket], [], [], 12)[0], "the feed was not reset"


def check_agent_restart_with_change_of_connector(has_trigger: bool) -> None:
    """A service gets the reset of a crashed agent's connection, although the next agent uses another connector."""
    testbed = Testbed([SERVICE], connector_count=2)
    agent = testbed.start_agent()
    _first_connection = testbed.open_connection(SERVICE)
    preferred = find_active_connector(testbed)
    preferred.stop_process()
    time.sleep(3)
    _vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    agent.stop_process()
    if has_trigger:
        preferred.start_process()
    time.sleep(3)
    agent.start_process()
    _next_connection = testbed.open_connection(SERVICE)
    assert select.select([service_socket], [], [], 30)[0], "the service got no reset"


def check_second_agent_on_another_connector(has_trigger: bool) -> None:
    """The start of an agent with the same certificate resets no connection of a live one at another connector."""
    testbed = Testbed([SERVICE], connector_count=2)
    testbed.start_agent()
    _first_connection = testbed.open_connection(SERVICE)
    preferred = find_active_connector(testbed)
    preferred.stop_process()
    time.sleep(3)
    vehicle_socket, service_socket = testbed.open_connection(SERVICE)
    preferred.start_process()
    time.sleep(3)
    testbed.start_agent([Link(30)], "agent-0" if has_trigger else None)
    assert not select.select([vehicle_socket, service_socket], [], [], 10)[0], "a reset"
    vehicle_socket.sendall(b"sample")
    service_socket.settimeout(30)
    assert service_socket.recv(100) == b"sample"
