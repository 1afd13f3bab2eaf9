"""What a service on a Unix socket reads at an abort."""

import socket
import struct

from testbed import SETUP_TIMEOUT_S, Service, SetupError, Testbed

SERVICE = Service(7000)


def check_unix_service_reads_an_abort_as_an_error(has_trigger: bool) -> None:
    """A service that has greeted reads an error after its client's abort, as one on TCP does."""
    check_abort(has_trigger, b"2")


def check_silent_unix_service_reads_an_abort_as_an_error(has_trigger: bool) -> None:
    """So does a service that has written nothing."""
    check_abort(has_trigger, b"")


def check_abort(has_trigger: bool, greeting: bytes) -> None:
    testbed = Testbed([SERVICE], is_started=False)
    gateway = testbed.gateways[0]
    if has_trigger:
        gateway.config["services"] = [{"name": SERVICE.name, "unix": "service.sock"}]
        testbed.listeners[SERVICE] = socket.create_server(
            "service.sock", family=socket.AF_UNIX
        )
    gateway.start_process()
    testbed.start_agent()
    client = socket.create_connection(("127.3.0.1", SERVICE.port), SETUP_TIMEOUT_S)
    client.sendall(b"1")
    testbed.listeners[SERVICE].settimeout(SETUP_TIMEOUT_S)
    server, _ = testbed.listeners[SERVICE].accept()
    server.settimeout(SETUP_TIMEOUT_S)
    server.sendall(greeting)
    if server.recv(1) != b"1" or (greeting and client.recv(1) != greeting):
        raise SetupError("the connection has not carried its first bytes")
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
    try:
        data = server.recv(1)
    except ConnectionResetError:
        return
    raise AssertionError(f"the service has read {data!r} instead of an error")
