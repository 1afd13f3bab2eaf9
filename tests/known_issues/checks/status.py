"""The status of a feed."""

import contextlib
import socket
import struct
import time

from flows import SEND_TIME, start_thread
from relay import Link
from testbed import SERVICE_HOST, Service, Testbed, run_shell


def check_readiness_after_one_reconnect(has_trigger):
    """A service only pushes rare events and never reads the request. Its client reconnects once."""
    service = Service(7000, "realtime")
    testbed = Testbed([service])
    agent = testbed.start_agent()

    def open_subscription():
        client = socket.create_connection(("127.3.0.1", service.port))
        client.sendall(b"hello")
        return client, testbed.listeners[service].accept()[0]

    client, server = open_subscription()
    time.sleep(4)
    if has_trigger:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        client.close()
        client, server = open_subscription()
    time.sleep(25)
    status = agent.get_status()["realtime"]
    server.sendall(b"event")
    print(client.recv(10), status)
    assert (status["age_ms"] or 0) < 3000, (
        f"the age is {status['age_ms']} ms with one unread message"
    )


def assert_no_claim_of_delivery(agent, duration_s: int) -> None:
    for _ in range(duration_s):
        status = agent.get_status()["realtime"]
        assert status["late"] or status["service_state"] == "unverified", status
        time.sleep(1)


def create_feed_service(protocol, is_remote):
    # The translation hides the service's socket from the gateway, as another host would.
    run_shell(
        "nft 'add table ip translation; "
        "add chain ip translation output { type nat hook output priority -100; }; "
        f"add rule ip translation output ip daddr 127.4.0.9 dnat to {SERVICE_HOST}'"
    )
    host = "127.4.0.9" if is_remote else SERVICE_HOST
    return Service(7000, "realtime", protocol=protocol, host=host)


def assert_hung_service_state(agent, send_message, is_remote: bool) -> None:
    """Only a local service's hang can be measured. A remote one must never seem to read."""
    for _ in range(40):
        send_message()
        time.sleep(0.25)
        status = agent.get_status()["realtime"]
        assert not is_remote or status["service_state"] == "unverified", status
    assert status["late"] != is_remote, status


def check_status_with_hung_remote_service(has_trigger):
    """A feed is unverified while its service on another host reads nothing."""
    service = create_feed_service("tcp", has_trigger)
    testbed = Testbed([service])
    agent = testbed.start_agent()
    client, _server = testbed.open_connection(service)
    assert_hung_service_state(agent, lambda: client.send(bytes(10)), has_trigger)


def check_status_with_hung_remote_udp_service(has_trigger):
    """Likewise for UDP."""
    service = create_feed_service("udp", has_trigger)
    testbed = Testbed([service])
    agent = testbed.start_agent()
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.connect(("127.3.0.1", service.port))
    assert_hung_service_state(agent, lambda: client.send(bytes(100)), has_trigger)


def check_status_with_hung_device_bound_service(has_trigger):
    """A hung local service is noticed although its socket has SO_BINDTODEVICE."""
    service = Service(7000, "realtime")
    testbed = Testbed([service])
    if has_trigger:
        listener = testbed.listeners[service]
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
    agent = testbed.start_agent()
    client, _server = testbed.open_connection(service)
    assert_hung_service_state(agent, lambda: client.send(bytes(10)), is_remote=False)


def check_status_with_hung_service_and_longer_retry(has_trigger):
    """A service hangs. Its client resets the first request after 3 s, and each later one after 60 s."""
    service = Service(7000, "realtime")
    testbed = Testbed([service])
    agent = testbed.start_agent()

    def send_requests():
        timeout_s = 3
        while True:
            with socket.create_connection(("127.3.0.1", service.port)) as client:
                client.setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                )
                client.sendall(b"vitals")
                time.sleep(timeout_s)
            timeout_s = 60 if has_trigger else 3

    start_thread(send_requests)
    time.sleep(8)
    assert_no_claim_of_delivery(agent, 65)


def check_status_with_rejecting_service(has_trigger, rtt_ms=30, client_mode="read"):
    """A service answers each message with an error, half-closes, and closes without reading it."""
    service = Service(7000, "realtime")
    testbed = Testbed([service])
    agent = testbed.start_agent([Link(rtt_ms)])

    def reject_requests():
        while True:
            with (
                contextlib.suppress(OSError),
                testbed.listeners[service].accept()[0] as server,
            ):
                server.recv(1, socket.MSG_PEEK)
                if has_trigger:
                    server.sendall(b"503")
                    server.shutdown(socket.SHUT_WR)

    def send_requests():
        while True:
            with (
                contextlib.suppress(OSError),
                socket.create_connection(("127.3.0.1", service.port)) as client,
            ):
                client.sendall(b"vitals")
                if client_mode == "half_close":
                    client.shutdown(socket.SHUT_WR)
                while client_mode != "close" and client.recv(100):
                    pass
            time.sleep(0.2)

    start_thread(reject_requests)
    start_thread(send_requests)
    time.sleep(5)
    assert_no_claim_of_delivery(agent, 30)


def check_status_with_rejecting_service_and_closed_client(has_trigger):
    """Likewise if the client closes without waiting for a response."""
    check_status_with_rejecting_service(has_trigger, client_mode="close")


def check_status_with_rejecting_service_and_half_closed_client(has_trigger):
    """Likewise if the client half-closes before it reads the response."""
    check_status_with_rejecting_service(has_trigger, client_mode="half_close")


def check_every_status_with_rejecting_service(has_trigger):
    """Likewise although a busy host can delay a reset by more than this RTT."""
    check_status_with_rejecting_service(has_trigger, rtt_ms=2)


def check_status_of_timely_udp_bursts(has_trigger):
    """A feed sends 50 datagrams every 0.5 s, and its service reads them in 0.47 s."""
    service = Service(7000, "realtime", protocol="udp")
    testbed, ages_s, statuses = Testbed([service]), [], []
    agent = testbed.start_agent()
    client, server = testbed.open_udp_flow(service)
    # Linux doubles this, to its default size.
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 106_496)

    def send_bursts():
        while True:
            for _ in range(50):
                client.send(SEND_TIME.pack(time.monotonic()).ljust(200, b"\0"))
            time.sleep(0.5)

    def receive_datagrams():
        while True:
            (send_time,) = SEND_TIME.unpack_from(server.recv(200))
            ages_s.append(time.monotonic() - send_time)
            time.sleep(0.0093 if has_trigger else 0)

    start_thread(send_bursts)
    start_thread(receive_datagrams)
    for _ in range(180):
        time.sleep(0.5)
        statuses.append(agent.get_status()["realtime"])
    late_count = sum(status["late"] for status in statuses)
    print(
        f"oldest datagram {max(ages_s):.2f} s, highest reported age {max(status['age_ms'] or 0 for status in statuses)} ms"
    )
    # On a busy host the service can fall behind, and `late` is then correct.
    assert not late_count or max(ages_s) > 0.8, f"{late_count} of 180 statuses are late"
