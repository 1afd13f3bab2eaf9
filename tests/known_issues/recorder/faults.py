"""Concurrent loops of seeded faults. Each loop uses every kind of its group before it repeats one."""

import asyncio
import contextlib
import random
import shutil
import signal
import subprocess
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from functools import partial

from checks.emulator import format_link_name
from testbed import TRENZA, Daemon

from recorder.cluster import (
    DROP_DSCP,
    SITES,
    Cluster,
    get_listen_host,
    get_service_host,
    install_executable,
)
from recorder.options import Options
from recorder.overload import count_overload_packets, limit_cpu_time
from recorder.record import Fault, Overload, Record, Route, format_link
from recorder.timeline import is_reachable

LINK_FAULTS = (
    "black-hole",
    "black-hole uplink",
    "black-hole downlink",
    "down",
    "stall",
    "rebind",
    "rebind port",
)
SITE_FAULTS = ("kill", "pause", "isolate", "partition")
# The emulator's public addresses.
NAT_NETWORK = "127.128.0.0/14"
# Shares of `duration_s`.
OVERLOAD_START, OVERLOAD_DURATION = 0.3, 1 / 3
UPGRADE_INTERVALS = {
    "gateway": (0.05, 0.45),
    "connector": (0.45, 0.6),
    "agent": (0.6, 0.95),
}
Injection = Callable[[str, random.Random], Awaitable[None]]
# A gateway, and the node from which it is cut off, or None for the vehicles.
Cut = tuple[Daemon, Daemon | None]


def cycle_shuffled(kinds: Sequence[str], generator: random.Random) -> Iterator[str]:
    while True:
        yield from generator.sample(kinds, len(kinds))


def list_cut_rules(cut: Cut, direction: str) -> list[str]:
    """Returns each rule with its chain. `direction` is up, down or both, where up leads away from the vehicles."""
    gateway, peer = cut
    mark = f"ct mark {gateway.index + 1}"
    if peer is None:
        host = get_listen_host(gateway)
        up = f"input ip saddr {NAT_NETWORK} ip daddr {host} drop"
        down = f"input ip saddr {host} ip daddr {NAT_NETWORK} drop"
    else:
        host = get_listen_host(peer)
        up = f"output {mark} ip daddr {host} ip dscp set {DROP_DSCP}"
        down = f"input {mark} ip saddr {host} drop"
    return {"up": [up], "down": [down], "both": [up, down]}[direction]


class FaultInjector:
    def __init__(self, cluster: Cluster, record: Record, options: Options) -> None:
        self.cluster, self.record, self.options = cluster, record, options
        self.nodes = cluster.gateways + cluster.connectors
        # A daemon has one fault at a time, and so has a link.
        self.locks: dict[str, asyncio.Lock] = {}
        self.network_lock = asyncio.Lock()
        self.rules: list[str] = []
        self.routed_connector = cluster.connectors[0]
        # Those that get faults of their own.
        self.gateways = list(cluster.gateways)

    async def run_loops(self) -> None:
        """Returns after `duration_s`, once every fault is repaired."""
        await self.apply_rules()
        process_faults = self.options.process_faults
        # A renewed certificate is in the state directory, so its loss would lock the vehicle out.
        excluded = ["cut", "power", *["replace"] * self.options.renew_certificates]
        agent_faults = [each for each in process_faults if each not in excluded]
        loops: list[tuple[str, Sequence[str], Injection]] = [
            (
                "gateway",
                process_faults,
                partial(self.disturb_daemon, self.gateways),
            ),
            (
                "connector",
                process_faults,
                partial(self.disturb_daemon, self.cluster.connectors),
            ),
            ("site", SITE_FAULTS, self.disturb_site),
            ("service", [Route.CONNECTOR, Route.DIRECT], self.refuse_service),
        ]
        # The first half of the agents never restart, so that their counters cover the whole run.
        agents = self.cluster.agents[len(self.cluster.agents) // 2 :]
        loops.append(("agent", agent_faults, partial(self.disturb_daemon, agents)))
        for vehicle in range(len(self.cluster.agents)):
            loops.append(("link", LINK_FAULTS, partial(self.disturb_link, vehicle)))
            loops.append(
                (
                    "outage",
                    ["black-hole", "down"],
                    partial(self.disturb_coverage, vehicle),
                )
            )
        await asyncio.gather(
            asyncio.sleep(self.options.duration_s),
            *(
                self.run_loop(
                    group, kinds, inject, random.Random(f"{self.options.seed} {index}")
                )
                for index, (group, kinds, inject) in enumerate(loops)
                if kinds and group in self.options.fault_groups
            ),
        )

    async def run_loop(
        self,
        group: str,
        kinds: Sequence[str],
        inject: Injection,
        generator: random.Random,
    ) -> None:
        end_time = self.record.get_time() + self.options.duration_s
        mean_gap_s = self.options.gap_s * (3 if group in ("site", "outage") else 1)
        for kind in cycle_shuffled(kinds, generator):
            gap_s = generator.uniform(0, 2 * mean_gap_s)
            if self.record.get_time() + gap_s >= end_time:
                return
            await asyncio.sleep(gap_s)
            await inject(kind, generator)

    def draw_duration(self, generator: random.Random) -> float:
        """Durations near the daemons' shortest timeouts are as frequent as long ones."""
        low, high = generator.choice([(0, 0.1), (0.1, 0.5), (0.5, 1)])
        return generator.uniform(low, high) * self.options.max_fault_s

    @contextlib.asynccontextmanager
    async def lock_targets(self, targets: list[str]) -> AsyncIterator[None]:
        async with contextlib.AsyncExitStack() as stack:
            for target in sorted(targets):
                await stack.enter_async_context(
                    self.locks.setdefault(target, asyncio.Lock())
                )
            yield

    @contextlib.asynccontextmanager
    async def record_fault(self, kind: str, targets: list[str]) -> AsyncIterator[Fault]:
        fault = Fault(kind, targets, self.record.get_time())
        self.record.faults.append(fault)
        await self.update_backend_route()
        yield fault
        fault.end_time = self.record.get_time()
        await self.update_backend_route()

    def record_event(self, kind: str, target: str) -> None:
        time = self.record.get_time()
        self.record.faults.append(Fault(kind, [target], time, time))

    async def update_backend_route(self) -> None:
        """Routes the vehicles' networks to a connector that works, at once, as an ideal VRRP would."""
        async with self.network_lock:
            failed = {
                target
                for fault in self.record.faults
                if fault.end_time > self.record.get_time()
                for target in fault.targets
            }
            for connector in [self.routed_connector, *self.cluster.connectors]:
                if is_reachable(self.record, failed, connector.name, None):
                    if connector is not self.routed_connector:
                        await asyncio.to_thread(
                            self.cluster.route_to_connector, connector.index
                        )
                        self.routed_connector = connector
                        self.record_event("route", connector.name)
                    return

    async def apply_rules(self) -> None:
        """Replaces all rules atomically. The connections that a gateway opens have its mark."""
        async with self.network_lock:
            rules = [
                f"output meta skgid {each.group_id} ct direction original ct mark set {each.index + 1}"
                for each in self.cluster.gateways
            ]
            rules += [f"input ip dscp {DROP_DSCP} drop", *self.rules]
            commands = ["flush ruleset", "add table ip faults"]
            commands += [
                f"add chain ip faults {hook} {{ type filter hook {hook} priority 0; }}"
                for hook in ("input", "output")
            ]
            commands += [f"add rule ip faults {rule}" for rule in rules]
            await asyncio.to_thread(
                subprocess.run, ["nft", "; ".join(commands)], check=True
            )

    @contextlib.asynccontextmanager
    async def filter_packets(
        self, kind: str, targets: list[str], rules: list[str]
    ) -> AsyncIterator[None]:
        async with self.record_fault(kind, targets):
            self.rules += rules
            await self.apply_rules()
            yield
            for rule in rules:
                self.rules.remove(rule)
            await self.apply_rules()

    def cut_network(
        self, kind: str, cuts: list[Cut], direction: str = "both"
    ) -> contextlib.AbstractAsyncContextManager[None]:
        targets = [
            f"{gateway.name}/{peer.name if peer else 'vehicles'}"
            for gateway, peer in cuts
        ]
        rules = [rule for cut in cuts for rule in list_cut_rules(cut, direction)]
        return self.filter_packets(kind, targets, rules)

    async def fail_link(
        self, vehicle: int, index: int, kind: str, duration_s: float
    ) -> None:
        target, link = format_link(vehicle, index), self.cluster.links[vehicle][index]
        command, _, argument = kind.partition(" ")

        def send_command(verb: str, argument: str = "") -> None:
            line = f"{verb} {format_link_name(link)} {argument}"
            print(line, file=self.cluster.emulator.process.stdin, flush=True)

        async with self.lock_targets([target]):
            if command == "rebind":
                self.record_event(kind, target)
                send_command(command, argument)
                return
            async with self.record_fault(kind, [target]):
                send_command(command, argument)
                await asyncio.sleep(duration_s)
                send_command("restore")

    async def disturb_link(
        self, vehicle: int, kind: str, generator: random.Random
    ) -> None:
        index = generator.randrange(len(self.cluster.links[vehicle]))
        await self.fail_link(vehicle, index, kind, self.draw_duration(generator) / 2)

    async def disturb_coverage(
        self, vehicle: int, kind: str, generator: random.Random
    ) -> None:
        """All links fail together, and return one after another."""
        duration_s = generator.uniform(0.2, 1.5) * self.options.max_fault_s
        await asyncio.gather(
            *(
                self.fail_link(
                    vehicle, index, kind, duration_s * generator.uniform(1, 1.3)
                )
                for index in range(len(self.cluster.links[vehicle]))
            )
        )

    async def fail_process(self, daemon: Daemon, kind: str, duration_s: float) -> None:
        """`replace` is a crash with the loss of the state directory, and `power` one of the whole host."""
        async with self.record_fault(kind, [daemon.name]) as fault:
            if kind == "pause":
                daemon.process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(duration_s)
                daemon.process.send_signal(signal.SIGCONT)
                return
            if daemon.role == "agent":
                self.record.earlier_dropped_counts.update(
                    await asyncio.to_thread(self.cluster.get_dropped_counts, daemon)
                )
            async with contextlib.AsyncExitStack() as stack:
                if kind == "power":
                    await stack.enter_async_context(
                        self.cut_network("cut", self.list_host_cuts(daemon))
                    )
                signal_number = signal.SIGTERM if kind == "stop" else signal.SIGKILL
                await asyncio.to_thread(daemon.stop_process, signal_number)
                fault.exit_time, fault.exit_code = (
                    self.record.get_time(),
                    daemon.process.returncode,
                )
                await asyncio.sleep(duration_s)
            if kind == "replace":
                shutil.rmtree(daemon.config["state_directory"])
            await asyncio.to_thread(daemon.start_process)

    async def overload_gateway(self, gateway: Daemon, core_count: float) -> None:
        """`gateway` has used `core_count` cores. Meanwhile it gets only the faults of its site, unless it is the only one."""
        await asyncio.sleep(OVERLOAD_START * self.options.duration_s)
        core_limit = self.options.overload_factor * core_count
        overload = Overload(gateway.name, core_limit, self.record.get_time())
        self.record.overload = overload
        if len(self.gateways) > 1:
            self.gateways.remove(gateway)
        counter = asyncio.create_task(count_overload_packets(gateway, overload))
        with limit_cpu_time(gateway, overload):
            await asyncio.sleep(OVERLOAD_DURATION * self.options.duration_s)
        counter.cancel()
        overload.end_time = self.record.get_time()
        self.gateways[:] = self.cluster.gateways

    async def upgrade_daemon(self, daemon: Daemon) -> None:
        async with self.lock_targets([daemon.name]):
            self.record_event("upgrade", daemon.name)
            await asyncio.to_thread(install_executable, daemon, TRENZA)
            if daemon.role == "connector":
                daemon.process.send_signal(signal.SIGUSR2)
                await asyncio.sleep(2)
            else:
                await self.fail_process(daemon, "stop", 0)

    async def upgrade_daemons(self) -> None:
        """Follows the order of docs/upgrades.md. Only the agents' upgrades overlap."""
        self.cluster.authority.executable = TRENZA
        start_time = self.record.get_time()
        async with asyncio.TaskGroup() as group:
            for role, (first, last) in UPGRADE_INTERVALS.items():
                daemons = [each for each in self.cluster.daemons if each.role == role]
                for daemon in daemons:
                    share = first + (last - first) * daemon.index / len(daemons)
                    due_time = start_time + share * self.options.duration_s
                    await asyncio.sleep(due_time - self.record.get_time())
                    task = group.create_task(self.upgrade_daemon(daemon))
                    if role != "agent":
                        await task

    def list_host_cuts(self, node: Daemon) -> list[Cut]:
        cuts: list[Cut] = [
            (each, node) for each in self.cluster.gateways if each is not node
        ]
        if node.role == "gateway":
            cuts += [(node, peer) for peer in [None, *self.nodes] if peer is not node]
        return cuts

    async def disturb_daemon(
        self, daemons: list[Daemon], kind: str, generator: random.Random
    ) -> None:
        daemon, duration_s = generator.choice(daemons), self.draw_duration(generator)
        is_connector, gateways = daemon.role == "connector", self.cluster.gateways
        async with self.lock_targets([daemon.name]):
            if kind == "signal":
                # An upgrade in place, or a reload.
                self.record_event(kind, daemon.name)
                daemon.process.send_signal(
                    signal.SIGUSR2 if is_connector else signal.SIGHUP
                )
                await asyncio.sleep(2)
            elif kind == "cut":
                gateways = generator.sample(
                    gateways, generator.randint(1, len(gateways))
                )
                cuts: list[Cut] = (
                    [(each, daemon) for each in gateways]
                    if is_connector
                    else [(daemon, None)]
                )
                direction = generator.choice(["up", "down", "both"])
                async with self.cut_network(f"cut {direction}", cuts, direction):
                    await asyncio.sleep(duration_s)
            else:
                await self.fail_process(daemon, kind, duration_s)

    async def disturb_site(self, kind: str, generator: random.Random) -> None:
        site = generator.choice(SITES)
        duration_s = generator.uniform(0.25, 1) * self.options.max_fault_s
        nodes = [node for node in self.nodes if node.config["site"] == site]
        if kind in ("kill", "pause"):
            async with self.lock_targets([node.name for node in nodes]):
                await asyncio.gather(
                    *(self.fail_process(node, kind, duration_s) for node in nodes)
                )
            return
        cuts: list[Cut] = [
            (gateway, peer)
            for gateway in self.cluster.gateways
            for peer in self.nodes
            if (gateway in nodes) != (peer in nodes)
        ]
        if kind == "isolate":
            cuts += [(each, None) for each in self.cluster.gateways if each in nodes]
        if cuts:
            async with self.cut_network(kind, cuts):
                await asyncio.sleep(duration_s)

    async def refuse_service(self, route: str, generator: random.Random) -> None:
        """One node's instance of a TCP service, or all of them, refuses new connections."""
        services = [
            each
            for each in self.cluster.recorded_services
            if each.route == route and each.protocol == "tcp"
        ]
        if not services:
            return
        service = generator.choice(services)
        nodes = (
            self.cluster.gateways if route == Route.DIRECT else self.cluster.connectors
        )
        nodes = generator.sample(nodes, generator.choice([1, len(nodes)]))
        rules = [
            f"input ip daddr {get_service_host(node)} tcp dport {service.port} tcp flags & (syn | ack) == syn reject with tcp reset"
            for node in nodes
        ]
        async with self.filter_packets(
            "refuse", [f"{node.name}/{service}" for node in nodes], rules
        ):
            await asyncio.sleep(self.draw_duration(generator))
