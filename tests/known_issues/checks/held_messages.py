"""Requests that wait in an agent or in its listener."""

import signal
import socket
import struct
import time

from checks.messages import (
    RECORDS,
    get_forward_status,
    receive_messages,
    send_message,
    serve_messages,
)
from flows import start_thread, wait_until
from relay import Link
from testbed import Testbed, require_condition


def assert_delivery_after_restart(signal_number: int | None) -> None:
    """The agent accepts a message in an outage, and then restarts unless `signal_number` is None."""
    testbed, link = Testbed([RECORDS]), Link(40)
    agent, received = testbed.start_agent([link]), serve_messages(testbed)
    link.is_blocked = True
    send_message(b"message")
    require_condition(
        lambda: get_forward_status(agent)["active_count"], "accepted connection"
    )
    # A fix has this time to save the message.
    time.sleep(3)
    if signal_number is not None:
        agent.stop_process(signal_number)
        agent.start_process()
    link.is_blocked = False
    require_condition(agent.is_connected, "connection of the agent")
    assert wait_until(lambda: received, 10), "the message is lost"


def check_held_message_at_agent_crash(has_trigger: bool) -> None:
    """A message that waits for coverage outlasts the agent's crash."""
    assert_delivery_after_restart(signal.SIGKILL if has_trigger else None)


def check_held_message_at_agent_stop(has_trigger: bool) -> None:
    """Likewise if the agent stops."""
    assert_delivery_after_restart(signal.SIGTERM if has_trigger else None)


def check_retry_from_same_port_during_agent_pause(has_trigger: bool) -> None:
    """Only the retry of a half-closed and aborted request arrives, although it reuses that request's port."""
    testbed = Testbed([RECORDS])
    agent, received = testbed.start_agent(), serve_messages(testbed)

    def send_request(port: int, request: bytes) -> socket.socket:
        client = socket.create_connection(
            ("127.3.0.1", RECORDS.port), source_address=("127.8.0.1", port)
        )
        client.sendall(request)
        client.shutdown(socket.SHUT_WR)
        return client

    agent.process.send_signal(signal.SIGSTOP)
    time.sleep(1)
    with send_request(10_000, b"aborted") as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(0.5)
    time.sleep(0.5)
    with send_request(10_000 if has_trigger else 10_001, b"retry"):
        time.sleep(0.5)
        agent.process.send_signal(signal.SIGCONT)
        require_condition(lambda: b"retry" in received, "arrival of the retry")
        assert not wait_until(lambda: b"aborted" in received, 10), (
            "the aborted request has arrived too"
        )


def check_short_message_behind_long_ones(has_trigger: bool) -> None:
    """A short message arrives within 10 s beside three that each need 23 s of the link."""
    testbed = Testbed([RECORDS])
    testbed.start_agent([Link(40, rate_kbit_s=700)])
    received: list[bytes] = []
    # Each thread reads one connection at a time.
    for _ in range(4):
        start_thread(receive_messages, testbed.listeners[RECORDS], received)
    for _ in range(3 if has_trigger else 1):
        send_message(bytes(2_000_000))
        time.sleep(1)
    time.sleep(3)
    send_message(b"short")
    assert wait_until(lambda: b"short" in received, 10), (
        "the short message has not arrived within 10 s"
    )
