"""Connections whose failure is reported late."""

import contextlib

from flows import is_reset
from relay import Link
from testbed import SERVICE_HOST, Service, Testbed, drop_packets

DIRECT_FEED = Service(7000, "realtime")


def check_restart_with_new_node_id(has_trigger):
    """A gateway that restarts with its state directory and another `node_id` resets old connections at once."""
    testbed, modem = Testbed([DIRECT_FEED]), Link(60)
    gateway = testbed.gateways[0]
    testbed.start_agent([modem])
    vehicle_socket, _service_socket = testbed.open_connection(DIRECT_FEED)
    gateway.stop_process()
    gateway.config["node_id"] += has_trigger
    gateway.start_process()
    with contextlib.suppress(ConnectionResetError):
        vehicle_socket.sendall(b"message")
        assert is_reset(vehicle_socket, modem.compute_bound()), (
            f"no reset within {modem.compute_bound()} s"
        )


def check_silent_service_host(has_trigger):
    """A `standard` connection with unacknowledged data is reset when its service's host falls silent."""
    service = Service(7000, "standard" if has_trigger else "realtime")
    testbed = Testbed([service])
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(service)
    drop_packets(f"ip daddr {SERVICE_HOST}")
    vehicle_socket.sendall(b"message")
    assert is_reset(vehicle_socket, 60), "no reset within 60 s"
