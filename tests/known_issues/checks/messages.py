"""The message of a client that has closed arrives once, or its loss is counted."""

import contextlib
import signal
import socket
import time

from flows import start_flows, start_thread, wait_until
from relay import Link
from testbed import Daemon, Service, Testbed, require_condition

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
    connection.recv(1)
    (testbed.connectors + testbed.gateways)[0].stop_process(signal.SIGTERM)
    with contextlib.suppress(ConnectionResetError):
        assert 1 + len(connection.makefile("rb").read()) == len(message)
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
