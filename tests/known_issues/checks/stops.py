"""Messages that are written and closed while a process stops."""

import contextlib
import select
import signal
import socket
import time

from checks.tunnel_testbed import create_namespace, enter_namespace
from flows import start_thread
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


def start_lan_testbed(services: list[Service]) -> tuple[Testbed, socket.socket]:
    """Also returns the unconnected socket of a device on a LAN of 2 Mbit/s, where the first forward listens."""
    testbed = Testbed(services)
    agent = testbed.create_agent([Link(60, 1000)])
    agent.config["forwards"][0]["tcp_listen"] = f"{LAN_HOST}:{services[0].port}"
    # This agent never starts: it only owns the device's network namespace.
    device = testbed.create_agent()
    create_namespace(device)
    run_shell(
        f"ip link add lan up type veth peer eth0 netns ./{device.name}.net; ip address add {LAN_HOST}/24 dev lan"
    )
    with enter_namespace(device):
        run_shell(
            "ip link set eth0 up; ip address add 192.0.2.2/24 dev eth0;"
            " tc qdisc add dev eth0 root tbf rate 2mbit burst 32k limit 8m"
        )
        client = socket.socket()
    agent.start_process()
    require_condition(agent.is_connected, f"connection of {agent.name}")
    client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20)
    return testbed, client


def check_stop_cuts_off_lan_message(has_trigger: bool) -> None:
    """A closed LAN client's message survives a connector's stop. The LAN is too slow for the agent's search for its FIN."""
    testbed, client = start_lan_testbed([SERVICE])
    expected_length = 3_000_000
    with client:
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


def check_stop_delays_lan_video(has_trigger: bool) -> None:
    """The only connector takes a backlogged LAN client's `video` while a message prolongs its stop."""
    video = Service(7001, "video", has_connector=True)
    testbed, client = start_lan_testbed([video, SERVICE])
    sender, receiver = testbed.open_connection(SERVICE)
    with sender:
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 4 << 20)
        sender.sendall(bytes(4_000_000))

    def discard_message() -> None:
        with contextlib.suppress(OSError):
            while receiver.recv(1 << 16):
                pass

    start_thread(discard_message)
    if has_trigger:
        testbed.connectors[0].process.send_signal(signal.SIGTERM)
    time.sleep(7)
    # The agent must not find this client idle.
    agent_process = testbed.agents[0].process
    agent_process.send_signal(signal.SIGSTOP)
    client.connect((LAN_HOST, video.port))
    client.sendall(bytes(6_000_000))
    time.sleep(0.2)
    agent_process.send_signal(signal.SIGCONT)
    is_served = select.select([testbed.listeners[video]], [], [], 5)[0]
    assert is_served, "the stream has not reached its service within 5 s"
