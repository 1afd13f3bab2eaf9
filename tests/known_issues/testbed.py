"""Gateways, connectors and agents as processes, with their files in the current directory."""

import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path
from typing import NamedTuple

from flows import bind_udp_socket, wait_until
from relay import GATEWAY_PORT, Relay

TRENZA = os.environ["TRENZA"]
CONNECTOR_PORT = 4434
FIRST_GATEWAY_GROUP_ID = 2000
SERVICE_HOST = "127.4.0.1"
SETUP_TIMEOUT_S = 90


class SetupError(Exception):
    """The check has not reached its trigger."""


def require_condition(predicate, description, interval_s=0.05):
    """Returns the first true value of `predicate`, for which the set-up waits."""
    if value := wait_until(predicate, SETUP_TIMEOUT_S, interval_s):
        return value
    raise SetupError(f"no {description} within {SETUP_TIMEOUT_S} s")


def run_shell(command):
    subprocess.run(["sh", "-ec", command], check=True)


def run_cert(*arguments, prefix=()):
    subprocess.run(
        [*prefix, TRENZA, "cert", *arguments, "--directory", "pki"],
        check=True,
        stdout=subprocess.DEVNULL,
    )


def add_filter_rule(hook, rule):
    """Adds an nftables rule to the table `faults`. A drop is silent only in the input hook."""
    chain = f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}"
    subprocess.run(
        ["nft", f"add table ip faults; {chain}; add rule ip faults {hook} {rule}"],
        check=True,
    )


def drop_packets(selector):
    add_filter_rule("input", f"{selector} drop")


def cut_connector(gateway, connector, delay_s=0):
    """Drops the packets between a gateway and a connector, once `delay_s` has passed and the gateway has sent one."""
    mark = gateway.index * 16 + connector.index + 1
    add_filter_rule(
        "output",
        f"meta skgid {gateway.group_id} ip daddr 127.5.0.{connector.index + 1} ct mark set {mark}",
    )
    time.sleep(delay_s)
    drop_packets(f"ct mark {mark}")


def format_toml(table):
    """Formats `table` with inline values, and omits each key whose value is None."""

    def format_value(value):
        if isinstance(value, dict):
            return "{" + ", ".join(format_toml(value).splitlines()) + "}"
        if isinstance(value, list):
            return "[" + ", ".join(map(format_value, value)) + "]"
        return json.dumps(value)

    return "".join(
        f"{key} = {format_value(value)}\n"
        for key, value in table.items()
        if value is not None
    )


class Service(NamedTuple):
    """A service, and each vehicle's forward to it."""

    port: int
    class_name: str = "standard"
    has_connector: bool = False
    protocol: str = "tcp"
    host: str = SERVICE_HOST

    @property
    def name(self):
        return f"service-{self.port}"


class Daemon:
    """One process across its restarts. `config`, `executable` and `prefix` apply at the next start."""

    def __init__(self, role, index, certificate_name, config):
        self.role, self.index, self.name, self.prefix = (
            role,
            index,
            f"{role}-{index}",
            [],
        )
        self.executable = TRENZA
        self.group_id = FIRST_GATEWAY_GROUP_ID + index if role == "gateway" else None
        if not Path(f"pki/{certificate_name}.pem").exists():
            run_cert(
                "issue",
                "--role",
                "vehicle" if role == "agent" else role,
                "--name",
                certificate_name,
            )
        tls = {
            "ca": "pki/ca.pem",
            "certificate": f"pki/{certificate_name}.pem",
            "private_key": f"pki/{certificate_name}.key",
        }
        self.config = {"state_directory": f"{self.name}.state", "tls": tls, **config}

    def spawn_process(self):
        Path(f"{self.name}.toml").write_text(format_toml(self.config))
        with open(f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen(
                [
                    *self.prefix,
                    self.executable,
                    self.role,
                    "--config",
                    f"{self.name}.toml",
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                group=self.group_id,
            )

    def start_process(self):
        self.spawn_process()
        require_condition(self.get_status, f"status of {self.name}")

    def stop_process(self, signal_number=signal.SIGKILL):
        self.process.send_signal(signal_number)
        self.process.wait()

    def pause_process(self, duration_s):
        self.process.send_signal(signal.SIGSTOP)
        time.sleep(duration_s)
        self.process.send_signal(signal.SIGCONT)

    def get_status(self):
        result = subprocess.run(
            [TRENZA, "status", "--json", "--config", f"{self.name}.toml"],
            capture_output=True,
            check=False,
        )
        return json.loads(result.stdout) if result.returncode == 0 else None

    def is_connected(self):
        status = self.get_status()
        return status and all(
            forward["state"] == "connected" and forward.get("session") != "pending"
            for forward in status["forwards"]
        )


class Testbed:
    """The backend. `gateway_config` replaces keys of each gateway's configuration."""

    def __init__(
        self,
        services,
        gateway_count=1,
        connector_count=1,
        is_started=True,
        relay_class=Relay,
        **gateway_config,
    ):
        self.services, self.agents, self.relay = services, [], relay_class()
        if not Path("pki").exists():
            run_cert("init")
        Path("store/.trenza").mkdir(parents=True, exist_ok=True)
        self.listeners = {
            service: bind_udp_socket((SERVICE_HOST, service.port))
            if service.protocol == "udp"
            else socket.create_server((SERVICE_HOST, service.port), backlog=4096)
            for service in services
        }
        entries = {
            service: {
                "name": service.name,
                service.protocol: f"{service.host}:{service.port}",
            }
            for service in services
        }
        connector_entries = [
            entries[service] for service in services if service.has_connector
        ]
        addresses = [
            f"127.5.0.{index + 1}:{CONNECTOR_PORT}"
            for index in range(connector_count if connector_entries else 0)
        ]
        self.connectors = [
            Daemon(
                "connector",
                index,
                "connector.test",
                {"listen": address, "workers": 1, "services": connector_entries},
            )
            for index, address in enumerate(addresses)
        ]
        gateway_entries = [
            {"name": service.name, "connectors": addresses}
            if service.has_connector
            else entries[service]
            for service in services
        ]
        self.gateways = []
        for index in range(gateway_count):
            config = {
                "listen": f"127.2.0.{index + 1}:{GATEWAY_PORT}",
                "node_id": index,
                "workers": 1,
                "peers": [],
                "upload_store": "store",
                "services": gateway_entries,
                **gateway_config,
            }
            self.gateways.append(Daemon("gateway", index, "gateway.test", config))
            self.relay.add_route(index)
        for daemon in self.connectors + self.gateways if is_started else []:
            daemon.start_process()

    def create_agent(self, relay_links=(), certificate_name=None, **config):
        """Without `relay_links`, the agent bypasses the relay. `config` replaces keys of its configuration."""
        index = len(self.agents)
        links = []
        for link_index, link in enumerate(relay_links):
            link.address = link.address or f"127.{10 + link_index}.0.{index + 1}"
            self.relay.links[link.address] = link
            links.append(
                {
                    "name": f"link-{link_index}",
                    "address": link.address,
                    "backup": link.is_backup,
                    "classes": link.classes,
                }
            )
        Path(f"agent-{index}.spool").mkdir()
        defaults = {
            "gateways": [
                f"127.{1 if links else 2}.0.{gateway.index + 1}:{GATEWAY_PORT}"
                for gateway in self.gateways
            ],
            "server_name": "gateway.test",
            "spool_directory": f"agent-{index}.spool",
            "links": links
            or [{"name": "loopback", "address": f"127.10.0.{index + 1}"}],
            "forwards": [
                {
                    "service": service.name,
                    f"{service.protocol}_listen": f"127.3.0.{index + 1}:{service.port}",
                    "class": service.class_name,
                }
                for service in self.services
            ],
        }
        self.agents.append(
            Daemon(
                "agent", index, certificate_name or f"agent-{index}", defaults | config
            )
        )
        return self.agents[-1]

    def start_agent(self, *arguments, **config):
        agent = self.create_agent(*arguments, **config)
        agent.start_process()
        require_condition(agent.is_connected, f"connection of {agent.name}")
        return agent

    def find_gateway(self, service, vehicle_index=0):
        """The gateway of that vehicle's forward."""

        def get_address():
            status = self.agents[vehicle_index].get_status()
            return (
                status and status["forwards"][self.services.index(service)]["gateway"]
            )

        host = require_condition(get_address, f"gateway for {service.name}").split(":")[
            0
        ]
        return self.gateways[socket.inet_aton(host)[3] - 1]

    def rank_gateways(self):
        """The only vehicle's primary, standby and third gateway."""

        def find_ranking():
            # The connection that an agent makes to each other gateway at its start closes after a few seconds.
            statuses = {gateway: gateway.get_status() for gateway in self.gateways}
            counts = {
                gateway: status["transport"]["connection_count"]
                for gateway, status in statuses.items()
                if status
            }
            ranking = sorted(counts, key=counts.get, reverse=True)
            return (
                len(ranking) == 3
                and counts[ranking[1]] > 0 == counts[ranking[2]]
                and ranking
            )

        return require_condition(
            find_ranking, "state with one primary and one standby gateway"
        )

    def open_connection(self, service, vehicle_index=0, timeout_s=SETUP_TIMEOUT_S):
        """Returns the vehicle's and the service's socket of a new TCP connection, or raises TimeoutError."""
        vehicle_socket = socket.create_connection(
            (f"127.3.0.{vehicle_index + 1}", service.port)
        )
        vehicle_socket.sendall(b"\0")
        self.listeners[service].settimeout(timeout_s)
        service_socket, _ = self.listeners[service].accept()
        service_socket.settimeout(timeout_s)
        service_socket.recv(1)
        service_socket.settimeout(None)
        for tcp_socket in (vehicle_socket, service_socket):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return vehicle_socket, service_socket

    def assert_new_connection(self, service, timeout_s):
        try:
            self.open_connection(service, timeout_s=timeout_s)
        except TimeoutError:
            raise AssertionError(
                f"a new connection has not reached its service within {timeout_s} s"
            ) from None

    def open_udp_flow(self, service):
        """Returns the first vehicle's and the service's socket of a UDP flow, both connected."""
        vehicle_socket, service_socket = (
            bind_udp_socket(("127.0.0.1", 0)),
            self.listeners[service],
        )
        vehicle_socket.connect(("127.3.0.1", service.port))
        vehicle_socket.send(b"\0")
        service_socket.settimeout(SETUP_TIMEOUT_S)
        service_socket.connect(service_socket.recvfrom(1)[1])
        service_socket.settimeout(None)
        return vehicle_socket, service_socket
