"""The message of a client that has closed arrives once, or its loss is counted."""

import contextlib
import shutil
import signal
import socket
import time
from collections.abc import Callable

from flows import start_flows, start_thread, wait_until
from relay import Link
from testbed import (
    SERVICE_HOST,
    Daemon,
    Service,
    Testbed,
    add_filter_rule,
    drop_packets,
    require_condition,
    run_shell,
)

RECORDS, FEED = Service(7000), Service(7001, "realtime")


def send_message(message: bytes) -> None:
    with socket.create_connection(("127.3.0.1", RECORDS.port)) as client:
        client.sendall(message)


def receive_messages(listener: socket.socket, messages: list[bytes]) -> None:
    """Appends the content of each connection that ends cleanly and is not empty."""
    while True:
        with listener.accept()[0] as connection, contextlib.suppress(OSError):
            if message := connection.makefile("rb").read():
                messages.append(message)


def get_forward_status(agent: Daemon) -> dict:
    return agent.get_status()["forwards"][0]


def check_messages_at_gateway_crash_beside_a_feed(has_trigger: bool) -> None:
    """Messages that are written in a known outage arrive, although their gateway crashes and restarts in it."""
    testbed, link = Testbed([RECORDS, FEED], gateway_count=2), Link(40)
    agent, received, expected = testbed.start_agent([link]), [], []
    start_thread(receive_messages, testbed.listeners[RECORDS], received)
    # Either of the agent's two connections can be the first to get a stateless reset.
    for outage_index in range(5):
        require_condition(agent.is_connected, "connection of the agent")
        start_flows(testbed.open_connection(FEED), 0.02)
        time.sleep(2)
        gateway = testbed.find_gateway(RECORDS)
        link.is_blocked = True
        time.sleep(3)
        for index in range(10):
            expected.append(b"%d-%d" % (outage_index, index))
            send_message(expected[-1])
        if has_trigger:
            gateway.stop_process()
            gateway.start_process()
        time.sleep(1)
        link.is_blocked = False
        wait_until(lambda: len(received) >= len(expected), 20)
        assert sorted(received) == expected, (
            f"{len(received)} of {len(expected)} messages have arrived"
        )


def check_first_messages_after_unseen_gateway_crash(
    has_trigger: bool, has_connector: bool = False
) -> None:
    """A forward that was idle during an outage sends its next message to no process that has ended in it."""
    # Each forward gets one message, so that together they sample the first 3 s after the outage.
    services = [
        Service(7000 + index, has_connector=has_connector) for index in range(60)
    ]
    testbed, link, received = Testbed(services, gateway_count=2), Link(300), []
    testbed.start_agent([link])
    for service in services:
        start_thread(receive_messages, testbed.listeners[service], received)
    time.sleep(5)
    link.is_blocked = True
    time.sleep(3)
    for daemon in testbed.connectors + testbed.gateways if has_trigger else []:
        daemon.stop_process()
        if not has_connector:
            shutil.rmtree(f"{daemon.name}.state")
        daemon.start_process()
    time.sleep(7)
    link.is_blocked = False
    for service in services:
        with socket.create_connection(("127.3.0.1", service.port)) as client:
            client.sendall(service.name.encode())
        time.sleep(0.05)
    wait_until(lambda: len(received) >= len(services), 40)
    assert sorted(received) == [service.name.encode() for service in services], (
        f"{len(received)} of {len(services)} messages have arrived"
    )


def check_first_messages_after_unseen_site_crash(has_trigger: bool) -> None:
    check_first_messages_after_unseen_gateway_crash(has_trigger, has_connector=True)


def check_messages_at_crash_during_agent_pause(has_trigger: bool) -> None:
    """Messages that wait for a paused agent go to no process that has ended during the pause."""
    services = [RECORDS, Service(7002, has_connector=True)]
    testbed, received = Testbed(services, gateway_count=2), []
    agent = testbed.start_agent([Link(40)])
    for service in services:
        start_thread(receive_messages, testbed.listeners[service], received)
    time.sleep(3)
    agent.process.send_signal(signal.SIGSTOP)
    for daemon in testbed.connectors + testbed.gateways if has_trigger else []:
        daemon.stop_process()
        daemon.start_process()
    for service in services:
        with socket.create_connection(("127.3.0.1", service.port)) as client:
            client.sendall(service.name.encode())
    time.sleep(3)
    agent.process.send_signal(signal.SIGCONT)
    wait_until(lambda: len(received) >= len(services), 30)
    assert sorted(received) == [service.name.encode() for service in services], (
        f"only {received} have arrived"
    )


def check_messages_after_crash_of_both_gateways_in_outage(has_trigger: bool) -> None:
    """Waiting messages take a third gateway without a verdict on the standby that has their session request."""
    service = FEED._replace(has_connector=True)
    testbed, link, received = Testbed([service], gateway_count=3), Link(30), []
    testbed.start_agent([link])
    primary, standby, _ = testbed.rank_gateways()
    start_flows(testbed.open_connection(service), 0.02)
    start_thread(receive_messages, testbed.listeners[service], received)
    time.sleep(2)
    # The standby still answers probes when the primary stalls, and the connector's answer does not arrive.
    testbed.connectors[0].process.send_signal(signal.SIGSTOP)
    primary.stop_process()
    time.sleep(1)
    with socket.create_connection(("127.3.0.1", service.port)) as client:
        client.sendall(b"message")
    time.sleep(0.3)
    link.is_blocked = True
    time.sleep(0.2)
    testbed.connectors[0].process.send_signal(signal.SIGCONT)
    time.sleep(4)
    if has_trigger:
        standby.stop_process()
    link.is_blocked = False
    assert wait_until(lambda: received, link.compute_bound()), (
        "the message has not arrived within the bound"
    )


def check_large_message_at_gateway_stop(
    has_trigger: bool, has_connector: bool = False
) -> None:
    """A message that a gateway's stop truncates is counted, although its FIN is still behind its backlog."""
    service = RECORDS._replace(has_connector=has_connector)
    testbed = Testbed([service], drain_timeout_s=1)
    agent = testbed.start_agent([Link(40, rate_kbit_s=128)])
    message = bytes(2_000_000 if has_trigger else 50_000)
    send_message(message)
    connection, _ = testbed.listeners[service].accept()
    reader = connection.makefile("rb")
    # Until a connector has confirmed 64 KiB, the agent keeps a copy, and waits for the successor's stop record.
    start = reader.read(96 << 10 if has_connector and has_trigger else 1)
    (testbed.connectors + testbed.gateways)[0].stop_process(signal.SIGTERM)
    with contextlib.suppress(ConnectionResetError):
        assert len(start) + len(reader.read()) == len(message)
        return
    assert wait_until(lambda: get_forward_status(agent)["dropped_message_count"], 10), (
        "the lost message is not in dropped_message_count"
    )


def check_large_message_at_connector_stop(has_trigger: bool) -> None:
    """Likewise if a connector stops."""
    check_large_message_at_gateway_stop(has_trigger, has_connector=True)


def check_unsent_messages_at_gateway_stop(has_trigger: bool) -> None:
    """A gateway's restart in an outage loses no message for which it has not connected to the service."""
    testbed, link = Testbed([RECORDS], drain_timeout_s=2), Link(150, rate_kbit_s=1000)
    testbed.start_agent([link])
    gateway, connections, message_count = testbed.gateways[0], [], 300

    def accept_connections() -> None:
        while True:
            connections.append(testbed.listeners[RECORDS].accept()[0])

    start_thread(accept_connections)
    time.sleep(2)
    link.is_blocked = True
    send_message(bytes(1500))
    time.sleep(3)
    for _ in range(message_count - 1):
        send_message(bytes(1500))
    # Coverage returns for long enough to open the streams, but not to carry all of their requests.
    link.is_blocked = False
    require_condition(lambda: connections, "connection to the service", 0.01)
    time.sleep(0.5)
    link.is_blocked = True
    time.sleep(1)
    if has_trigger:
        gateway.stop_process(signal.SIGTERM)
        gateway.start_process()
    link.is_blocked = False
    assert wait_until(lambda: len(connections) >= message_count, 25), (
        f"the service got {len(connections)} of {message_count} connections"
    )


def serve_messages(testbed: Testbed, service: Service = RECORDS) -> list[bytes]:
    """Returns the list of the messages that `service` gets."""
    messages = []
    start_thread(receive_messages, testbed.listeners[service], messages)
    return messages


def assert_delivery(agent: Daemon, received: list, expected: list) -> None:
    wait_until(lambda: len(received) >= len(expected), 45)
    wait_until(lambda: get_forward_status(agent)["active_count"] == 0, 5)
    dropped_count = get_forward_status(agent)["dropped_message_count"]
    assert (sorted(received), dropped_count) == (sorted(expected), 0), (
        f"{len(received)} of {len(expected)} messages have arrived, and {dropped_count} are counted as dropped"
    )


def wait_for_failover(testbed: Testbed, gateway: Daemon) -> None:
    require_condition(lambda: testbed.find_gateway(RECORDS) is not gateway, "failover")


def check_acknowledged_message_at_gateway_stop(has_trigger: bool) -> None:
    """A message that waits at a gateway arrives, although that stops in an outage and returns after the vehicle."""
    testbed, link = Testbed([RECORDS], gateway_count=2, drain_timeout_s=1), Link(40)
    agent = testbed.start_agent([link])
    gateway, received = testbed.find_gateway(RECORDS), serve_messages(testbed)
    drop_packets(f"ip daddr {SERVICE_HOST}")
    send_message(b"message")
    time.sleep(1)
    link.is_blocked = True
    if has_trigger:
        gateway.stop_process(signal.SIGTERM)
    run_shell("nft flush ruleset")
    link.is_blocked = False
    if has_trigger:
        wait_for_failover(testbed, gateway)
        gateway.start_process()
    assert_delivery(agent, received, [b"message"])


def check_acknowledged_message_at_close_of_gateway(has_trigger: bool) -> None:
    """Likewise if the vehicle gets the gateway's close, but not the refusal before it."""
    testbed = Testbed([RECORDS], drain_timeout_s=0)
    agent, gateway = testbed.start_agent([Link(40)]), testbed.gateways[0]
    drop_packets(f"ip daddr {SERVICE_HOST}")
    send_message(b"message")
    time.sleep(1)
    if has_trigger:
        gateway.stop_process(signal.SIGTERM)
        gateway.start_process()
    run_shell("nft flush ruleset")
    assert_delivery(agent, serve_messages(testbed), [b"message"])


def check_message_at_stop_of_third_gateway(has_trigger: bool) -> None:
    """The agent finds a record at a gateway that is neither its primary nor the next best."""
    testbed, link = Testbed([RECORDS], gateway_count=3, drain_timeout_s=1), Link(40)
    agent, received = testbed.start_agent([link]), serve_messages(testbed)
    *others, gateway = testbed.rank_gateways()
    for other in others:
        other.stop_process(signal.SIGTERM)
    require_condition(lambda: testbed.find_gateway(RECORDS) is gateway, "failover")
    time.sleep(1)
    link.is_blocked = True
    send_message(b"message")
    for other in others:
        other.start_process()
    if has_trigger:
        gateway.stop_process(signal.SIGTERM)
    link.is_blocked = False
    if has_trigger:
        wait_for_failover(testbed, gateway)
        # After this time, the other two gateways are no longer dialed last.
        time.sleep(6)
        gateway.start_process()
    assert_delivery(agent, received, [b"message"])


def check_message_for_unreachable_gateway(has_trigger: bool) -> None:
    """A gateway gives the proof for a connection that only the agent has closed."""
    testbed, link = Testbed([RECORDS], gateway_count=2), Link(40)
    agent, received = testbed.start_agent([link]), serve_messages(testbed)
    gateway = testbed.find_gateway(RECORDS)
    time.sleep(1)
    link.blocked_gateways = {gateway.index} if has_trigger else set()
    send_message(b"message")
    if has_trigger:
        wait_for_failover(testbed, gateway)
        # The agent stops repeating its close.
        time.sleep(5)
    link.blocked_gateways = set()
    assert_delivery(agent, received, [b"message"])


def check_message_at_crash_of_whole_backend(
    has_trigger: bool, keeps_state: bool = True, checks_message: bool = True
) -> None:
    """Restarted gateways know that a connector has restarted, so its feed is reset and its message is counted."""
    services = [Service(each.port, "realtime", True) for each in (RECORDS, FEED)]
    testbed, link = Testbed(services, gateway_count=2, connector_count=2), Link(40)
    agent, received = testbed.start_agent([link]), serve_messages(testbed, services[0])
    client, _service_socket = testbed.open_connection(services[1])
    time.sleep(2)
    link.is_blocked = True
    send_message(b"message")
    time.sleep(2)
    daemons = testbed.connectors + (testbed.gateways if has_trigger else [])
    for daemon in daemons:
        daemon.stop_process()
    for daemon in daemons:
        if not keeps_state:
            shutil.rmtree(daemon.config["state_directory"])
        daemon.start_process()
    link.is_blocked = False
    # Without an answer from the gateways, the reset comes after 15 s.
    client.settimeout(10)
    try:
        client.recv(1)
    except TimeoutError:
        raise AssertionError("the feed has got no reset within 10 s") from None
    except ConnectionResetError:
        pass
    assert not checks_message or wait_until(
        lambda: len(received) + get_forward_status(agent)["dropped_message_count"] == 1,
        10,
    ), "the message has neither arrived nor been counted"


def check_message_at_replacement_of_whole_backend(has_trigger: bool) -> None:
    """Likewise if they start with empty state directories."""
    check_message_at_crash_of_whole_backend(has_trigger, keeps_state=False)


def check_feed_at_replacement_of_whole_backend(has_trigger: bool) -> None:
    """The first half of that check."""
    check_message_at_crash_of_whole_backend(
        has_trigger, keeps_state=False, checks_message=False
    )


def send_through_refusals(has_trigger: bool, has_connector: bool) -> list[int]:
    """Returns the order of arrival of 150 messages, of which the service refuses the first 50."""
    service = RECORDS._replace(has_connector=has_connector)
    testbed = Testbed([service])
    agent, expected = testbed.start_agent([Link(40)]), []
    rule = f"ip daddr {SERVICE_HOST} tcp dport {service.port} reject with tcp reset"
    if has_trigger:
        add_filter_rule("input", rule)
    received = serve_messages(testbed, service)
    for index in range(150):
        if index == 50:
            run_shell("nft flush ruleset")
        expected.append(b"%d" % index)
        send_message(expected[-1])
        time.sleep(0.05)
    assert_delivery(agent, received, expected)
    return [int(message) for message in received]


def check_new_messages_beside_refused_ones(has_trigger: bool) -> None:
    """Refused messages reach a direct service that has recovered in their order, and before later ones."""
    order = send_through_refusals(has_trigger, has_connector=False)
    assert order[:50] == list(range(50)), f"the order is {order}"


def check_order_of_refused_messages(has_trigger: bool) -> None:
    """Likewise through a connector."""
    order = send_through_refusals(has_trigger, has_connector=True)
    assert order[:50] == list(range(50)), f"the order is {order}"


def check_descriptors_of_refused_messages(has_trigger: bool) -> None:
    """More refused messages than the agent has descriptors leave some for another forward, and all arrive."""
    other = Service(7002)
    testbed = Testbed([RECORDS, other])
    agent = testbed.create_agent([Link(40)])
    agent.prefix = ["prlimit", "--nofile=1024"]
    agent.start_process()
    require_condition(agent.is_connected, "connection of the agent")
    rule = f"ip daddr {SERVICE_HOST} tcp dport {RECORDS.port} reject with tcp reset"
    add_filter_rule("input", rule)
    expected = [b"%d" % index for index in range(1200 if has_trigger else 100)]
    for message in expected:
        send_message(message)
    time.sleep(3)
    try:
        _connections = [testbed.open_connection(other, timeout_s=10) for _ in range(50)]
    except OSError as error:
        raise AssertionError(f"the other forward has failed: {error!r}") from None
    received = serve_messages(testbed)
    run_shell("nft flush ruleset")
    assert_delivery(agent, received, expected)


def check_order_of_first_messages_of_an_outage(has_trigger: bool) -> None:
    """The messages that leave before an outage is noticed are accepted before later ones."""
    services = [RECORDS, FEED, Service(7002, has_connector=True)]
    services.append(Service(7003, "realtime", has_connector=True))
    testbed, links = Testbed(services), [Link(40), Link(70)]
    testbed.start_agent(links)
    received: dict[Service, list[bytes]] = {service: [] for service in services}
    for service in services:
        start_thread(receive_messages, testbed.listeners[service], received[service])
    expected = [b"%d" % index for index in range(200)]
    for index, message in enumerate(expected):
        for link in links:
            link.is_blocked = has_trigger and 10 <= index % 40 < 35
        for service in services:
            with socket.create_connection(("127.3.0.1", service.port)) as client:
                client.sendall(message)
        time.sleep(0.15)
    wait_until(
        lambda: all(len(each) == len(expected) for each in received.values()), 30
    )
    for service, messages in received.items():
        assert messages == expected, f"{service.name} has accepted {messages}"


def measure_alarm_delay(
    testbed: Testbed, services: list[Service], restore_link: Callable[[], None]
) -> float:
    """Returns the time from the end of `restore_link` until each service has an alarm that precedes it."""
    received: list[bytes] = []
    for service in services:
        start_thread(receive_messages, testbed.listeners[service], received)
        with socket.create_connection(("127.3.0.1", service.port)) as client:
            client.sendall(b"alarm")
    restore_link()
    start_time = time.monotonic()
    wait_until(lambda: len(received) == len(services), 30)
    return time.monotonic() - start_time


def check_direct_alarms_at_failover_after_past_outage(has_trigger: bool) -> None:
    """An outage that has ended delays no alarm at a later failover to satellite."""
    services = [Service(7000 + index, "realtime") for index in range(8)]
    testbed = Testbed(services, gateway_count=2)
    modems, satellite = [Link(40), Link(70)], Link(650, 1000, is_backup=True)
    testbed.start_agent([*modems, satellite])
    for is_blocked, duration_s in [(False, 5), (has_trigger, 6), (False, 20)]:
        for link in [*modems, satellite]:
            link.is_blocked = is_blocked
        time.sleep(duration_s)
    for link in modems:
        link.is_blocked = True
    time.sleep(0.05)
    delay_s = measure_alarm_delay(testbed, services, lambda: None)
    assert delay_s <= satellite.compute_bound(), f"the alarms took {delay_s:.2f} s"


def check_direct_alarms_at_return_of_satellite(has_trigger: bool) -> None:
    """Alarms of a short outage keep the bound although only satellite returns."""
    services = [Service(7000 + index, "realtime") for index in range(4)]
    testbed = Testbed(services, gateway_count=2)
    modems, satellite = [Link(40), Link(70)], Link(650, 1000, is_backup=True)
    testbed.start_agent([*modems, satellite])
    time.sleep(7)
    for link in modems + [satellite] * has_trigger:
        link.is_blocked = True
    time.sleep(1.3)

    def restore_satellite() -> None:
        time.sleep(2)
        satellite.is_blocked = False

    delay_s = measure_alarm_delay(testbed, services, restore_satellite)
    assert delay_s <= satellite.compute_bound(), f"the alarms took {delay_s:.2f} s"
