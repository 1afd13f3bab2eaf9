"""Messages that are written and closed while a process stops."""

import contextlib
import signal
import socket
import time

from relay import Link
from testbed import Service, Testbed

SERVICE = Service(7000, has_connector=True)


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
