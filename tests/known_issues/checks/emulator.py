"""`trenza emulate` as a testbed's relay, for high rates, asymmetric links and jitter."""

import subprocess
from dataclasses import dataclass, field
from pathlib import Path

from relay import GATEWAY_PORT, Link
from testbed import TRENZA, Daemon, format_toml, require_condition


@dataclass(eq=False)
class EmulatedLink(Link):
    """`parameters` adds or replaces keys of the emulator's link."""

    parameters: dict[str, float] = field(default_factory=dict)


def format_link_name(link: Link) -> str:
    return f"link-{link.address}".replace(".", "-")


class Emulator:
    """Has the addresses of `Relay`. Its links are those of the agents that exist at `start_processes`."""

    def __init__(self) -> None:
        self.links: dict[str, EmulatedLink] = {}
        self.routes: list[dict[str, str]] = []

    def add_route(self, gateway_index: int) -> None:
        suffix = f"0.{gateway_index + 1}:{GATEWAY_PORT}"
        self.routes.append({"listen": f"127.1.{suffix}", "target": f"127.2.{suffix}"})

    def start_processes(self, agents: list[Daemon]) -> None:
        """Starts the emulator, and then connects `agents`."""
        links = [
            {
                "name": format_link_name(link),
                "sources": [link.address],
                "rtt_ms": link.rtt_ms,
                "uplink_kbit_s": link.rate_kbit_s,
                "downlink_kbit_s": link.rate_kbit_s,
                "random_loss_percent": 100 * link.loss_probability,
                **link.parameters,
            }
            for link in self.links.values()
        ]
        config = format_toml({"routes": self.routes, "links": links})
        Path("emulator.toml").write_text(config)
        with open("emulator.log", "w") as log:
            self.process = subprocess.Popen(
                [TRENZA, "emulate", "--config", "emulator.toml", "--script", "-"],
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                text=True,
            )
        connect_agents(agents)

    def set_rtt(self, link: Link, rtt_ms: int) -> None:
        command = f"set {format_link_name(link)} rtt_ms={rtt_ms}"
        print(command, file=self.process.stdin, flush=True)


def connect_agents(agents: list[Daemon]) -> None:
    for agent in agents:
        agent.spawn_process()
    for agent in agents:
        require_condition(agent.is_connected, f"connection of {agent.name}")
