"""The tunnel's testbed with two sites, services on every route, and `trenza emulate` for the links."""

import random
import shutil
from pathlib import Path

from checks.emulator import EmulatedLink, Emulator
from checks.tunnel_testbed import (
    BACKEND_HOST,
    BACKEND_NETWORK,
    TunnelTestbed,
    create_namespace,
    enter_namespace,
    get_tunnel_status,
    get_vehicle_host,
)
from relay import GATEWAY_PORT
from testbed import (
    CONNECTOR_PORT,
    TRENZA,
    Daemon,
    Service,
    add_filter_rule,
    require_condition,
    run_shell,
)

from recorder.certificates import SERVER_ADDRESS, Authority
from recorder.options import Options
from recorder.record import BACKEND_NODE, RecordedService, Route

SITES = ("east", "west")
# A drop in the output hook would fail the gateway's system call, so the connector drops what has this DSCP.
DROP_DSCP = 63
PURPOSES = {
    "feed": ("tcp", "realtime"),
    "request": ("tcp", "standard"),
    "bulk": ("tcp", "bulk"),
    "message": ("tcp", "standard"),
    "alarm": ("tcp", "realtime"),
    "video": ("udp", "video"),
    "samples": ("udp", "realtime"),
}
MESSAGE_PURPOSES = ("message", "alarm")


def list_services(routes: tuple[Route, ...]) -> list[RecordedService]:
    pairs = [
        (purpose, route)
        for route in routes
        for purpose in PURPOSES
        if route != Route.TUNNEL or purpose not in MESSAGE_PURPOSES
    ]
    return [
        RecordedService(purpose, route, *PURPOSES[purpose], 7000 + index)
        for index, (purpose, route) in enumerate(pairs)
    ]


def draw_links(generator: random.Random, vehicle: int) -> list[EmulatedLink]:
    """Two modems, and on every second vehicle a satellite link."""
    links = [
        EmulatedLink(generator.randint(30, 60), 8000),
        EmulatedLink(generator.randint(60, 150), 4000),
    ]
    links += [EmulatedLink(650, 1000, is_backup=True)] * (vehicle % 2)
    for index, link in enumerate(links):
        link.loss_probability = generator.choice([0, 0.01, 0.03, 0.05])
        link.address = f"10.10.{vehicle}.{index + 2}"
    return links


def get_service_host(node: Daemon) -> str:
    """Each node has its own services: a gateway's on its host, and a connector's on another."""
    if node.role == "gateway":
        return f"127.4.1.{node.index + 1}"
    return f"10.20.0.{200 + node.index}"


def get_listen_host(node: Daemon) -> str:
    return str(node.config["listen"].partition(":")[0])


def install_executable(daemon: Daemon, source: str) -> None:
    """A connector gets a copy, since an upgrade in place executes the file at its own path."""
    if daemon.role == "connector":
        path = Path.cwd() / f"{daemon.name}.trenza"
        shutil.copy(source, f"{path}.new")
        source = str(Path(f"{path}.new").replace(path))
    daemon.executable = source


class Cluster(TunnelTestbed):
    """Nodes alternate between the sites, and all gateways share one store."""

    def __init__(self, options: Options) -> None:
        self.authority = Authority(options.previous_executable or TRENZA, options)
        self.authority.issue_certificate("gateway", "gateway.test")
        for index in range(options.connector_count):
            self.authority.issue_certificate("connector", f"connector-{index}")
        super().__init__(options.gateway_count, options.connector_count)
        self.recorded_services = list_services(options.routes)
        self.has_tunnel = Route.TUNNEL in options.routes
        self.services = [
            Service(each.port, each.class_name, protocol=each.protocol)
            for each in self.recorded_services
            if each.route != Route.TUNNEL
        ]
        self.relay = self.emulator = Emulator()
        for connector in self.connectors:
            self.configure_connector(connector)
        for gateway in self.gateways:
            self.configure_gateway(gateway)
            if options.renew_certificates:
                gateway.config["certificate_server"] = SERVER_ADDRESS
        generator = random.Random(options.seed)
        self.links = [
            draw_links(generator, each) for each in range(options.vehicle_count)
        ]
        for links in self.links:
            self.add_vehicle(links)
        self.daemons = self.gateways + self.connectors + self.agents
        for daemon in self.daemons if options.previous_executable else []:
            install_executable(daemon, options.previous_executable)

    def configure_node(self, node: Daemon, route: Route) -> None:
        node.config["site"] = SITES[node.index % len(SITES)]
        node.config["services"] = [
            {
                "name": Service(each.port).name,
                each.protocol: f"{get_service_host(node)}:{each.port}",
                "proxy_protocol": each.has_proxy_header,
            }
            for each in self.recorded_services
            if each.route == route
        ]

    def configure_connector(self, connector: Daemon) -> None:
        self.configure_node(connector, Route.CONNECTOR)
        connector.config["liveness_port"] = CONNECTOR_PORT
        run_shell(f"ip address add {get_service_host(connector)}/24 dev backend")
        with enter_namespace(connector):
            add_filter_rule("input", f"ip dscp {DROP_DSCP} drop")
            # The gateways share a source address, and Linux limits ICMP errors by their destination.
            run_shell("sysctl -qw net.ipv4.icmp_ratemask=0")

    def configure_gateway(self, gateway: Daemon) -> None:
        self.configure_node(gateway, Route.DIRECT)
        addresses = [connector.config["listen"] for connector in self.connectors]
        gateway.config["services"] += [
            {"name": Service(each.port).name, "connectors": addresses}
            for each in self.recorded_services
            if each.route == Route.CONNECTOR
        ]
        gateway.config["peers"] = [each.config["listen"] for each in self.gateways]
        gateway.config["drain_timeout_s"] = 8
        public_host = f"10.1.0.{gateway.index + 1}"
        run_shell(f"ip address add {public_host}/32 dev lo")
        self.emulator.routes.append(
            {
                "listen": f"{public_host}:{GATEWAY_PORT}",
                "target": gateway.config["listen"],
            }
        )

    def add_vehicle(self, links: list[EmulatedLink]) -> None:
        index = len(self.agents)
        self.authority.issue_certificate(
            "vehicle", f"agent-{index}", "--network", f"10.64.{index}.0/24"
        )
        rules = [
            {"remote_port": each.port, "class": each.class_name}
            for each in self.recorded_services
            if each.route == Route.TUNNEL
        ]
        agent = self.create_agent(
            links,
            gateways=[route["listen"] for route in self.emulator.routes],
            spool_retention_s=5,
            tunnel={"routes": [BACKEND_NETWORK], "rules": rules} if rules else None,
        )
        create_namespace(agent)
        run_shell(
            f"ip link add vehicle{index} up type veth peer wwan netns $PWD/{agent.name}.net; "
            f"ip address add 10.10.{index}.1/24 dev vehicle{index}"
        )
        with enter_namespace(agent):
            for link in links:
                run_shell(f"ip address add {link.address}/24 dev wwan")
            run_shell(
                f"ip link set wwan up; ip route add 10.1.0.0/24 via 10.10.{index}.1; "
                f"ip link add lan up type bridge; ip address add {get_vehicle_host(agent)}/24 dev lan"
            )

    def start_daemons(self) -> None:
        for daemon in self.connectors + self.gateways:
            daemon.start_process()
        self.emulator.start_processes(self.agents)
        for agent in self.agents if self.has_tunnel else []:
            require_condition(
                lambda agent=agent: get_tunnel_status(agent)["peer_count"],
                f"tunnel of {agent.name}",
            )

    def get_dropped_counts(self, agent: Daemon) -> dict[tuple[int, int], int]:
        """Each forward's `dropped_message_count` by vehicle and port, or none if `agent` does not answer."""
        forwards = (agent.get_status() or {}).get("forwards", [])
        return {
            (agent.index, service.port): forward.get("dropped_message_count", 0)
            for service, forward in zip(self.services, forwards, strict=False)
        }

    def get_service_hosts(self, service: RecordedService) -> dict[str, str]:
        """The address of each node's instance of `service`."""
        if service.route == Route.TUNNEL:
            return {BACKEND_NODE: BACKEND_HOST}
        nodes = self.gateways if service.route == Route.DIRECT else self.connectors
        return {node.name: get_service_host(node) for node in nodes}
