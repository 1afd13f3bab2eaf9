"""Messages that are written and closed while a process stops."""

import contextlib
import signal
import socket
import time

from checks.tunnel_testbed import create_namespace, enter_namespace
from relay import Link
from testbed import SETUP_TIMEOUT_S, Service, Testbed, require_condition, run_shell

SERVICE = Service(7000, has_connector=True)
LAN_HOST = "192.0.2.1"
SO_SNDBUFFORCE = 32


def start_testbed():
    testbed = Testbed([SERVICE])
    testbed.start_agent([Link(650)])
    return testbed, testbed.open_connection(SERVICE)


def send_message():
    """Returns whether the agent has taken it."""
    with (
        contextlib.suppress(ConnectionRefusedError),
        socket.create_connection(("127.3.0.1", SERVICE.port)) as client,
    ):
        client.sendall(b"message")
        return True
    return False


def check_stopping_agent_refuses_clients(has_trigger):
    """An agent that awaits the confirmation of its resets takes no further message."""
    testbed, _sockets = start_testbed()
    if has_trigger:
        testbed.agents[0].process.send_signal(signal.SIGTERM)
        with contextlib.suppress(ConnectionResetError):
            _sockets[0].recv(1)
        time.sleep(0.2)
    assert send_message() != has_trigger


def check_message_during_connector_restart(has_trigger):
    """A message that is in transit during a connector's planned restart arrives."""
    testbed, _sockets = start_testbed()
    assert send_message()
    if has_trigger:
        testbed.connectors[0].stop_process(signal.SIGTERM)
        testbed.connectors[0].start_process()
    listener, received = testbed.listeners[SERVICE], b""
    listener.settimeout(20)
    with contextlib.suppress(TimeoutError, ConnectionResetError):
        received = listener.accept()[0].recv(100)
    assert received == b"message", "the message is lost"


def check_stop_cuts_off_lan_message(has_trigger: bool) -> None:
    """A closed LAN client's message survives a connector's stop. The LAN is too slow for the agent's search for its FIN."""
    testbed = Testbed([SERVICE])
    agent = testbed.create_agent([Link(60, 1000)])
    agent.config["forwards"][0]["tcp_listen"] = f"{LAN_HOST}:{SERVICE.port}"
    # This agent never starts: it only owns the device's network namespace.
    device = testbed.create_agent()
    create_namespace(device)
    run_shell(
        f"ip link add lan up type veth peer eth0 netns ./{device.name}.net; ip address add {LAN_HOST}/24 dev lan"
    )
    with enter_namespace(device):
        run_shell(
            "ip link set eth0 up; ip address add 192.0.2.2/24 dev eth0;"
            " tc qdisc add dev eth0 root tbf rate 1mbit burst 32k limit 8m"
        )
        client = socket.socket()
    agent.start_process()
    require_condition(agent.is_connected, f"connection of {agent.name}")
    expected_length = 3_000_000
    with client:
        client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20)
        client.connect((LAN_HOST, SERVICE.port))
        client.sendall(bytes(expected_length))
    listener = testbed.listeners[SERVICE]
    listener.settimeout(SETUP_TIMEOUT_S)
    server, _ = listener.accept()
    server.settimeout(SETUP_TIMEOUT_S)
    length = len(server.recv(1))
    if has_trigger:
        testbed.connectors[0].process.send_signal(signal.SIGTERM)
    with contextlib.suppress(TimeoutError, ConnectionResetError):
        while chunk := server.recv(1 << 16):
            length += len(chunk)
    assert length == expected_length, (
        f"the service got {length} of {expected_length} bytes"
    )
