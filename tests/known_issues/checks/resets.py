"""Connections whose failure is reported late."""

import contextlib

from flows import is_reset
from relay import Link
from testbed import Service, Testbed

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
