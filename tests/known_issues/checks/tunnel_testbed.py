"""A testbed with the IP tunnel.

The backend and the gateways share the check's network namespace. Each connector and each vehicle has its own.
"""

import contextlib
import ctypes
import os
import socket
from collections.abc import Iterator
from pathlib import Path

from relay import Link, Relay
from testbed import (
    CONNECTOR_PORT,
    SETUP_TIMEOUT_S,
    Daemon,
    Testbed,
    require_condition,
    run_cert,
    run_shell,
)

CLONE_NEWNET = 0x4000_0000
LIBC = ctypes.CDLL(None, use_errno=True)
BACKEND_HOST, BACKEND_NETWORK = "10.20.0.100", "10.20.0.0/24"
REALTIME_PORT, STANDARD_PORT = 2575, 8000
SocketPair = tuple[socket.socket, socket.socket]


def set_namespace(descriptor: int) -> None:
    if LIBC.setns(descriptor, CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))


@contextlib.contextmanager
def enter_namespace(daemon: Daemon) -> Iterator[None]:
    """Moves the calling thread to the network namespace of `daemon`."""
    with open("/proc/thread-self/ns/net") as own, open(f"{daemon.name}.net") as other:
        set_namespace(other.fileno())
        try:
            yield
        finally:
            set_namespace(own.fileno())


def create_namespace(daemon: Daemon) -> None:
    path = Path(f"{daemon.name}.net")
    path.touch()
    run_shell(f"unshare --net={path} sysctl -qw net.ipv4.ip_forward=1")
    daemon.prefix = ["nsenter", f"--net={path}"]
    with enter_namespace(daemon):
        run_shell("ip link set lo up")


def get_vehicle_host(agent: Daemon) -> str:
    return f"10.64.{agent.index}.1"


def get_tunnel_status(daemon: Daemon) -> dict:
    return require_condition(
        lambda: (daemon.get_status() or {}).get("tunnel"),
        f"tunnel status of {daemon.name}",
    )


class TunnelTestbed(Testbed):
    """Flows to `REALTIME_PORT` are `realtime`, and the backend may open any. It routes to the first connector."""

    def __init__(self, gateway_count: int = 1, connector_count: int = 1) -> None:
        super().__init__([], gateway_count, is_started=False)
        run_shell(
            f"ip link add backend up address 02:00:00:00:00:01 type bridge; ip address add {BACKEND_HOST}/24 dev backend"
        )
        self.connectors = [
            self.create_connector(index) for index in range(connector_count)
        ]
        for gateway in self.gateways:
            addresses = [connector.config["listen"] for connector in self.connectors]
            gateway.config["tunnel"] = {"connectors": addresses}
        self.route_to_connector(0)

    def create_connector(self, index: int) -> Daemon:
        host = f"10.20.0.{index + 1}"
        tunnel = {"routes": [BACKEND_NETWORK], "vehicle_networks": ["10.64.0.0/16"]}
        config = {"listen": f"{host}:{CONNECTOR_PORT}", "workers": 1, "tunnel": tunnel}
        connector = Daemon("connector", index, f"connector-{index}", config)
        create_namespace(connector)
        run_shell(
            f"ip link add port{index} up master backend type veth peer eth0 netns {Path.cwd()}/{connector.name}.net"
        )
        with enter_namespace(connector):
            run_shell(f"ip link set eth0 up; ip address add {host}/24 dev eth0")
        return connector

    def create_vehicle(self, links: list[Link]) -> Daemon:
        index = len(self.agents)
        network = f"10.64.{index}.0/24"
        run_cert(
            *f"issue --role vehicle --name agent-{index} --network {network}".split()
        )
        tunnel = {
            "routes": [BACKEND_NETWORK],
            "rules": [{"remote_port": REALTIME_PORT, "class": "realtime"}],
            "inbound": [{"remote_address": BACKEND_NETWORK}],
        }
        # The vehicle's relay listens in its namespace, and its thread reaches the gateways from this one.
        self.relay = Relay()
        agent = self.create_agent(links, tunnel=tunnel)
        create_namespace(agent)
        with enter_namespace(agent):
            for gateway in self.gateways:
                self.relay.add_route(gateway.index)
            run_shell(
                f"ip link add lan up type bridge; ip address add {get_vehicle_host(agent)}/24 dev lan"
            )
        return agent

    def start_processes(self, peer_count: int | None = None) -> None:
        """Starts all daemons, and waits until each vehicle has `peer_count` connectors; by default, all."""
        for daemon in self.connectors + self.gateways + self.agents:
            daemon.start_process()
        peer_count = peer_count or len(self.connectors)
        for agent in self.agents:
            require_condition(
                lambda agent=agent: (
                    get_tunnel_status(agent)["peer_count"] >= peer_count
                ),
                f"tunnel of {agent.name}",
            )

    def route_to_connector(self, index: int, network: str = "10.64.0.0/16") -> None:
        run_shell(f"ip route replace {network} via 10.20.0.{index + 1}")


def create_vehicle_socket(
    agent: Daemon, socket_type: int = socket.SOCK_STREAM, port: int = 0
) -> socket.socket:
    with enter_namespace(agent):
        vehicle_socket = socket.socket(type=socket_type)
    vehicle_socket.bind((get_vehicle_host(agent), port))
    return vehicle_socket


def open_tunnel_connection(
    agent: Daemon, port: int, timeout_s: float = SETUP_TIMEOUT_S
) -> SocketPair | None:
    """Returns the vehicle's and the backend's socket of a new TCP connection, or None after `timeout_s`."""
    with socket.create_server((BACKEND_HOST, port)) as listener:
        listener.settimeout(timeout_s)
        vehicle_socket = create_vehicle_socket(agent)
        vehicle_socket.settimeout(timeout_s)
        try:
            vehicle_socket.connect((BACKEND_HOST, port))
            sockets = vehicle_socket, listener.accept()[0]
        except OSError:
            return None
    for tcp_socket in sockets:
        tcp_socket.settimeout(None)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return sockets


def require_tunnel_connection(agent: Daemon, port: int = REALTIME_PORT) -> SocketPair:
    return require_condition(
        lambda: open_tunnel_connection(agent, port, 20), f"connection of {agent.name}"
    )


def create_udp_pair(agent: Daemon, port: int) -> SocketPair:
    """Returns the vehicle's and the backend's socket of a UDP flow, both connected."""
    vehicle_socket = create_vehicle_socket(agent, socket.SOCK_DGRAM)
    vehicle_socket.connect((BACKEND_HOST, port))
    backend_socket = socket.socket(type=socket.SOCK_DGRAM)
    backend_socket.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    backend_socket.bind((BACKEND_HOST, port))
    backend_socket.connect(vehicle_socket.getsockname())
    return vehicle_socket, backend_socket
