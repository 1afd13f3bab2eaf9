"""Connections whose failure is reported late."""

import contextlib
import signal

from flows import is_reset
from relay import Link
from testbed import Service, Testbed, run_shell

DIRECT_FEED = Service(7000, "realtime")


def check_new_node_id_in_copied_directory(has_trigger):
    """A gateway that restarts with a copy of its state directory and another `node_id` resets old connections at once."""
    testbed, modem = Testbed([DIRECT_FEED]), Link(60)
    gateway = testbed.gateways[0]
    testbed.start_agent([modem])
    vehicle_socket, _service_socket = testbed.open_connection(DIRECT_FEED)
    gateway.stop_process()
    gateway.config["node_id"] += 1
    if has_trigger:
        run_shell(f"cp -a {gateway.config['state_directory']} copy.state")
        gateway.config["state_directory"] = "copy.state"
    gateway.start_process()
    with contextlib.suppress(ConnectionResetError):
        vehicle_socket.sendall(b"message")
        assert is_reset(vehicle_socket, modem.compute_bound()), (
            f"no reset within {modem.compute_bound()} s"
        )


def check_crash_without_return(has_trigger):
    """A service learns within 30 s of the crash of an agent that stays off."""
    testbed = Testbed([DIRECT_FEED])
    agent = testbed.start_agent()
    _vehicle_socket, service_socket = testbed.open_connection(DIRECT_FEED)
    agent.stop_process(signal.SIGKILL if has_trigger else signal.SIGTERM)
    assert is_reset(service_socket, 30), "no reset within 30 s"
