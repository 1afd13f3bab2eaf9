"""The source ports of UDP flows, and the replies of UDP services."""

import contextlib
import select
import signal
import socket
import time
from collections.abc import Iterator
from pathlib import Path

from checks.uploads import mount_disk
from flows import bind_udp_socket, wait_until
from testbed import (
    Daemon,
    Service,
    SetupError,
    Testbed,
    format_toml,
    require_condition,
    run_shell,
)

SERVICE = Service(7000, protocol="udp")
Address = tuple[str, int]


def send_requests(agent: Daemon, count: int) -> list[socket.socket]:
    """Sends one datagram from each of `count` new sources of the agent's vehicle."""
    sources = []
    for index in range(count):
        sources.append(bind_udp_socket((f"127.7.0.{agent.index + 1}", 10_000 + index)))
        sources[-1].sendto(b"request", (f"127.3.0.{agent.index + 1}", SERVICE.port))
        time.sleep(0.0005)
    return sources


def receive_requests(testbed: Testbed, count: int, timeout_s: float) -> set[Address]:
    """Returns the addresses of up to `count` flows, which arrive at most `timeout_s` apart."""
    listener, addresses = testbed.listeners[testbed.services[0]], set()
    listener.settimeout(timeout_s)
    with contextlib.suppress(TimeoutError):
        while len(addresses) < count:
            addresses.add(listener.recvfrom(100)[1])
    return addresses


def check_udp_burst_after_thousands_of_flows(has_trigger: bool) -> None:
    """800 new flows deliver their requests within a deadline of 1.2 s after 8,000 flows have ended."""
    testbed = Testbed([SERVICE])
    for _ in range(10 if has_trigger else 0):
        agent = testbed.start_agent()
        send_requests(agent, 800)
        if len(receive_requests(testbed, 800, 10)) < 750:
            raise SetupError("the earlier flows have not reached the service")
        agent.stop_process(signal.SIGTERM)
    forward = testbed.create_agent().config["forwards"][0]
    forward["deadline_ms"] = 1200
    agent = testbed.agents[-1]
    agent.start_process()
    require_condition(agent.is_connected, "connection of the last vehicle")
    send_requests(agent, 800)
    count = len(receive_requests(testbed, 800, 10))
    assert count == 800, f"{800 - count} of 800 requests were lost"


def set_port_range(first_port: int, count: int, reserved_ports: str = "") -> None:
    Path("/proc/sys/net/ipv4/ip_local_reserved_ports").write_text(f"{reserved_ports}\n")
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(
        f"{first_port} {first_port + count - 1}"
    )


def list_warnings(node: Daemon) -> str:
    return "\n".join(node.get_status()["services"][0]["udp"]["warnings"])


def simulate_reboot() -> None:
    """Changes what a reboot changes, apart from the clock. No gateway may be running."""
    Path("boot_id").write_text(str(time.monotonic_ns()))
    run_shell(
        "rm -f /dev/shm/trenza-udp-ports-*; mount --bind boot_id /proc/sys/kernel/random/boot_id"
    )


class SmallPool:
    """Two gateways with one source address, which has `port_count` ports, and two vehicles."""

    def __init__(self, port_count: int) -> None:
        self.port_count = port_count
        self.testbed = Testbed([SERVICE], gateway_count=2, is_started=False)
        self.gateways = self.testbed.gateways
        self.agents = [self.testbed.create_agent() for _ in range(2)]
        self.sources: list[socket.socket] = []
        for gateway in self.gateways:
            gateway.config["services"][0]["source_addresses"] = ["127.0.0.1"]
            # Both then prefer the same ports.
            gateway.config["node_id"] = 4 * gateway.index

    def open_flows(
        self,
        vehicle_index: int,
        gateway_index: int,
        count: int,
        reserved_ports: str = "",
    ) -> set[Address]:
        """Starts the vehicle, and returns the source addresses of those of its flows that arrive."""
        agent = self.agents[vehicle_index]
        agent.config["gateways"] = [self.gateways[gateway_index].config["listen"]]
        agent.start_process()
        require_condition(agent.is_connected, f"connection of {agent.name}")
        set_port_range(20_000, self.port_count, reserved_ports)
        for source in self.sources:
            source.close()
        self.sources = send_requests(agent, count)
        return receive_requests(self.testbed, count, 6)

    def stop_vehicle(self, index: int, signal_number: int = signal.SIGTERM) -> None:
        self.agents[index].stop_process(signal_number)
        set_port_range(40_000, 10_000)

    def wait_for_records(self, gateway_index: int, addresses: set[Address]) -> Path:
        path = Path(f"gateway-{gateway_index}.state/udp-ports")
        require_condition(
            lambda: (
                path.exists()
                and all(f':{port}"' in path.read_text() for _, port in addresses)
            ),
            f"record of each port in {path}",
        )
        return path


def check_udp_port_reuse_after_silence(has_trigger: bool) -> None:
    """A vehicle gets no datagram for another vehicle whose flows had every port over 120 s earlier."""
    pool = SmallPool(4 if has_trigger else 16)
    pool.gateways[0].start_process()
    first_addresses = pool.open_flows(0, 0, 4)
    assert len(first_addresses) == 4, first_addresses
    pool.stop_vehicle(0)
    time.sleep(125)
    second_addresses = pool.open_flows(1, 0, 4)
    for address in first_addresses:
        pool.testbed.listeners[SERVICE].sendto(b"for the first vehicle", address)
    assert not select.select(pool.sources, [], [], 5)[0], (
        "the second vehicle got a datagram for the first"
    )
    assert len(second_addresses) == (0 if has_trigger else 4), second_addresses
    warnings = list_warnings(pool.gateways[0])
    assert ("no free source port" in warnings) == has_trigger, warnings
    pool.stop_vehicle(1)
    assert pool.open_flows(0, 0, 4) == first_addresses, (
        "the first vehicle has not reused its ports"
    )


def check_udp_ports_after_crash_and_reboot(has_trigger: bool) -> None:
    """Ports stay their vehicle's at the host's other gateway, also if only that one runs after a reboot."""
    pool = SmallPool(4)
    for gateway in pool.gateways:
        gateway.start_process()
    addresses = pool.open_flows(0, 0, 4)
    assert len(addresses) == 4, addresses
    pool.gateways[0].stop_process()
    pool.stop_vehicle(0, signal.SIGKILL)
    assert not pool.open_flows(1, 1, 4), "another vehicle got a port after the crash"
    pool.stop_vehicle(1)
    pool.wait_for_records(1, addresses)
    if has_trigger:
        pool.gateways[1].stop_process()
        simulate_reboot()
        pool.gateways[1].start_process()
    time.sleep(125)
    assert not pool.open_flows(1, 1, 4), "another vehicle got a port after the reboot"
    pool.stop_vehicle(1)
    assert pool.open_flows(0, 1, 4) == addresses, "the first vehicle has lost its ports"


def check_udp_ports_between_users(has_trigger: bool) -> None:
    """Ports stay their vehicle's at another user's gateway, also if only that one runs after a reboot."""
    pool = SmallPool(4)
    if has_trigger:
        capabilities = ["--inh-caps=+dac_override", "--ambient-caps=+dac_override"]
        pool.gateways[1].prefix = ["setpriv", "--reuid=12345", *capabilities]
    for gateway in pool.gateways:
        gateway.start_process()
    addresses = pool.open_flows(0, 0, 4)
    assert len(addresses) == 4, addresses
    pool.stop_vehicle(0)
    pool.gateways[0].stop_process()
    assert not pool.open_flows(1, 1, 4), "another vehicle got a port"
    pool.stop_vehicle(1)
    pool.wait_for_records(1, addresses)
    modes = {path.stat().st_mode & 0o777 for path in Path("/dev/shm").glob("trenza-*")}
    assert modes == {0o644}, modes
    pool.gateways[1].stop_process()
    simulate_reboot()
    pool.gateways[1].start_process()
    assert not pool.open_flows(1, 1, 4), "another vehicle got a port after the reboot"


def check_udp_ports_after_lost_records(has_trigger: bool) -> None:
    """A power loss that destroys the latest records gives those ports to no other vehicle."""
    pool = SmallPool(1024)
    pool.gateways[0].start_process()
    addresses = pool.open_flows(0, 0, 1)
    path = pool.wait_for_records(0, addresses)
    synced_content = path.read_bytes()
    pool.stop_vehicle(0)
    addresses |= pool.open_flows(0, 0, 100)
    pool.gateways[0].stop_process()
    pool.stop_vehicle(0, signal.SIGKILL)
    if has_trigger:
        path.write_bytes(synced_content)
    simulate_reboot()
    pool.gateways[0].start_process()
    addresses |= pool.open_flows(1, 0, 100)
    assert len(addresses) == 201, f"201 flows had {len(addresses)} ports"


def check_udp_ports_without_writable_storage(has_trigger: bool) -> None:
    """Flows work and keep their ports while the state directory is full and /dev/shm is read-only."""
    pool = SmallPool(8)
    run_shell("mkdir gateway-0.state; mount -t tmpfs -o size=1m disk gateway-0.state")
    if has_trigger:
        run_shell("mount -o remount,ro /dev/shm")
    pool.gateways[0].start_process()
    if has_trigger:
        with contextlib.suppress(OSError):
            Path("gateway-0.state/filler").write_bytes(bytes(2 << 20))
    addresses = pool.open_flows(0, 0, 4)
    pool.stop_vehicle(0)
    addresses |= pool.open_flows(1, 0, 4)
    assert len(addresses) == 8, addresses
    for text in ["/dev/shm", "state_directory"] if has_trigger else []:
        assert wait_until(
            lambda text=text: text in list_warnings(pool.gateways[0]), 20
        ), f"no warning names {text}"


def check_udp_share_of_busy_vehicle(has_trigger: bool) -> None:
    """The status warns before a vehicle reaches its share, which leaves another vehicle its ports."""
    pool = SmallPool(64)
    gateway = pool.gateways[0]
    gateway.start_process()
    assert len(pool.open_flows(0, 0, 16)) == 16
    assert "add source_addresses" in list_warnings(gateway), "no early warning"
    assert gateway.get_status()["services"][0]["udp"]["refused_flow_count"] == 0
    pool.stop_vehicle(0)
    if has_trigger:
        # The share is 4 ports and half of the 40 shared ones.
        assert len(pool.open_flows(0, 0, 64)) == 8
        assert "its share of 24 ports" in list_warnings(gateway)
        pool.stop_vehicle(0)
    assert len(pool.open_flows(1, 0, 10)) == 10


def check_udp_refusal_count_after_reload(has_trigger: bool) -> None:
    """A service's count of refused flows does not fall when a reload changes the service."""
    pool = SmallPool(64)
    gateway = pool.gateways[0]
    gateway.start_process()
    pool.open_flows(0, 0, 64)
    pool.stop_vehicle(0)

    def get_count() -> int:
        return gateway.get_status()["services"][0]["udp"]["refused_flow_count"]

    previous_count = require_condition(get_count, "refused flow")
    if has_trigger:
        gateway.config["services"][0]["source_addresses"].append("127.0.0.2")
    Path(f"{gateway.name}.toml").write_text(format_toml(gateway.config))
    gateway.process.send_signal(signal.SIGHUP)
    assert not wait_until(lambda: get_count() < previous_count, 3), "the count fell"


def check_udp_reply_from_another_port(has_trigger: bool) -> None:
    """A reply from another port of the service's host is dropped, and the log and the status say so."""
    testbed = Testbed([SERVICE])
    [source] = send_requests(testbed.start_agent(), 1)
    [address] = receive_requests(testbed, 1, 30)
    if has_trigger:
        bind_udp_socket((SERVICE.host, 7001)).sendto(b"from another port", address)
    bind_udp_socket(("127.4.0.2", SERVICE.port)).sendto(b"from another host", address)
    testbed.listeners[SERVICE].sendto(b"reply", address)
    source.settimeout(30)
    assert source.recv(100) == b"reply"
    text = f"{SERVICE.host}:7001, which is another port"
    assert (text in list_warnings(testbed.gateways[0])) == has_trigger
    assert wait_until(
        lambda: (text in Path("gateway-0.log").read_text()) == has_trigger, 20
    )


def check_udp_reply_from_link_local_address(has_trigger: bool) -> None:
    """A device that sends from a global address to a wildcard forward's link-local one gets its reply."""
    testbed = Testbed([SERVICE])
    agent = testbed.create_agent()
    agent.config["forwards"][0]["udp_listen"] = "[::]:17000"
    agent.start_process()
    require_condition(agent.is_connected, "connection of the agent")
    run_shell(
        "for address in fe80::1 fe80::2 2001:db8::1; do ip address add $address/64 dev lo nodad; done"
    )
    source, scope_id = (
        socket.socket(socket.AF_INET6, socket.SOCK_DGRAM),
        socket.if_nametoindex("lo"),
    )
    source.bind(("2001:db8::1", 0) if has_trigger else ("fe80::1", 0, 0, scope_id))
    source.connect(("fe80::2", 17000, 0, scope_id))
    source.send(b"request")
    [address] = receive_requests(testbed, 1, 30)
    testbed.listeners[SERVICE].sendto(b"reply", address)
    assert select.select([source], [], [], 20)[0], "no reply has arrived"


def check_udp_late_datagram_of_another_service(has_trigger: bool) -> None:
    """A datagram of another service on the same host counts as no drop of the flow's service."""
    other_service = Service(7001, protocol="udp")
    testbed = Testbed([SERVICE, other_service])
    [source] = send_requests(testbed.start_agent(), 1)
    [address] = receive_requests(testbed, 1, 30)
    if has_trigger:
        testbed.listeners[other_service].sendto(b"late", address)
    testbed.listeners[SERVICE].sendto(b"reply", address)
    source.settimeout(30)
    assert source.recv(100) == b"reply"
    status = testbed.gateways[0].get_status()["services"][0]
    assert status["dropped_datagram_count"] == 0, status


def check_udp_ports_after_reboot_without_records(
    has_trigger: bool, is_read_only: bool = False
) -> None:
    """No datagram for a vehicle of an earlier boot reaches another, although the state directory was full."""
    pool = SmallPool(4)
    gateway = pool.gateways[0]
    run_shell("mkdir gateway-0.state; mount -t tmpfs -o size=1m disk gateway-0.state")
    gateway.start_process()
    gateway.stop_process()
    if has_trigger:
        Path("gateway-0.state/udp-ports").unlink(missing_ok=True)
        with contextlib.suppress(OSError):
            Path("gateway-0.state/filler").write_bytes(bytes(2 << 20))
    addresses: set[Address] = set()
    # The disk fails in two successive boots, and works in the third.
    for index, has_failed in enumerate([has_trigger, has_trigger, False]):
        if not has_failed:
            Path("gateway-0.state/filler").unlink(missing_ok=True)
        gateway.start_process()
        if has_failed and is_read_only:
            run_shell("chattr +i gateway-0.state")
        # Only four further ports remain, so that flows without a record get the same ones.
        new_addresses = pool.open_flows(
            min(index, 1), 0, 4, "10000-19999,20004-60999,61004-65535"
        )
        assert len(new_addresses) == (4 if has_trigger or index == 0 else 0), (
            index,
            new_addresses,
        )
        for address in addresses:
            pool.testbed.listeners[SERVICE].sendto(b"for the first vehicle", address)
        assert not select.select(pool.sources, [], [], 3)[0], (
            "the second vehicle got a datagram for the first"
        )
        if has_failed and index == 1:
            assert new_addresses == addresses, (new_addresses, addresses)
            assert "dropped a reply" in list_warnings(gateway)
        addresses = addresses or new_addresses
        gateway.stop_process()
        pool.stop_vehicle(min(index, 1), signal.SIGKILL)
        if is_read_only:
            run_shell("chattr -i gateway-0.state")
        simulate_reboot()


def check_udp_ports_after_reboot_with_read_only_state(has_trigger: bool) -> None:
    """Likewise if the state directory became read-only."""
    check_udp_ports_after_reboot_without_records(has_trigger, is_read_only=True)


def check_udp_replies_of_local_service_with_read_only_state(has_trigger: bool) -> None:
    """Without a disk, the replies of a service on the node's host arrive, at a new address in each boot."""
    if has_trigger:
        # The gateway then cannot save ports in advance either.
        Path("gateway-0.state/udp-ports.new").mkdir(parents=True)
    testbed = Testbed([SERVICE])
    agent, addresses = testbed.start_agent(), set()
    for _ in range(2):
        if has_trigger:
            run_shell("chattr +i gateway-0.state")
        try:
            [source] = send_requests(agent, 1)
            [address] = receive_requests(testbed, 1, 30)
        finally:
            run_shell("chattr -i gateway-0.state")
        testbed.listeners[SERVICE].sendto(b"reply", address)
        assert select.select([source], [], [], 20)[0], "no reply has arrived"
        source.close()
        addresses.add(address[0])
        agent.stop_process()
        testbed.gateways[0].stop_process()
        simulate_reboot()
        testbed.gateways[0].start_process()
        agent.start_process()
        require_condition(agent.is_connected, "connection of the agent")
    assert len(addresses) == (2 if has_trigger else 1), addresses


@contextlib.contextmanager
def freeze_state_disk(is_frozen: bool) -> Iterator[None]:
    """Blocks each write of the first gateway, whose state directory is a mount point."""
    if is_frozen:
        run_shell("fsfreeze --freeze gateway-0.state")
    try:
        yield
    finally:
        if is_frozen:
            run_shell("fsfreeze --unfreeze gateway-0.state")


def check_udp_ports_after_power_loss_in_slow_sync(has_trigger: bool) -> None:
    """No datagram for a vehicle reaches another after a power loss that precedes the record of its ports."""
    # So small a pool has no ports that are saved in advance.
    pool = SmallPool(4)
    gateway, path = pool.gateways[0], Path("gateway-0.state/udp-ports")
    mount_disk("gateway-0.state")
    gateway.start_process()
    with freeze_state_disk(has_trigger):
        addresses = pool.open_flows(0, 0, 4)
        durable_content = path.read_bytes() if path.exists() else b""
        gateway.process.kill()
    gateway.process.wait()
    path.write_bytes(durable_content)
    pool.stop_vehicle(0, signal.SIGKILL)
    simulate_reboot()
    gateway.start_process()
    new_addresses = pool.open_flows(1, 0, 4)
    assert len(new_addresses) == (4 if has_trigger else 0), new_addresses
    for address in addresses:
        pool.testbed.listeners[SERVICE].sendto(b"for the first vehicle", address)
    assert not select.select(pool.sources, [], [], 3)[0], (
        "the second vehicle got a datagram for the first"
    )


def exchange_datagrams(pool: SmallPool, count: int) -> set[int]:
    """Returns the source ports of `count` new flows, each of which must get its reply."""
    addresses = pool.open_flows(0, 0, count)
    assert len(addresses) == count, f"{len(addresses)} of {count} flows have arrived"
    for address in addresses:
        pool.testbed.listeners[SERVICE].sendto(b"reply", address)
    for source in pool.sources:
        assert select.select([source], [], [], 20)[0], "no reply has arrived"
    return {port for _, port in addresses}


def check_udp_first_flows_with_frozen_state(has_trigger: bool) -> None:
    """A gateway saves ports at its start, so its first 300 flows need no write."""
    pool = SmallPool(10_000)
    path = Path("gateway-0.state/udp-ports")
    mount_disk("gateway-0.state")
    set_port_range(20_000, pool.port_count)
    pool.gateways[0].start_process()
    assert wait_until(path.exists, 20), "no port is saved before the first flow"
    with freeze_state_disk(has_trigger):
        durable_text = path.read_text()
        ports = exchange_datagrams(pool, 300)
    assert all(f':{port}"' in durable_text for port in ports), ports


def check_udp_flows_with_frozen_state_after_an_hour(has_trigger: bool) -> None:
    """An hour after a boot, flows without a saved port use others instead of waiting for the disk."""
    pool = SmallPool(4)
    gateway = pool.gateways[0]
    mount_disk("gateway-0.state")
    gateway.start_process()
    assert wait_until(Path("gateway-0.state/udp-ports").exists, 20), "no saved port"
    gateway.stop_process()
    gateway.prefix = ["unshare", "--time", "--boottime", "3700"]
    gateway.start_process()
    with freeze_state_disk(has_trigger):
        ports = exchange_datagrams(pool, 4)
    assert not has_trigger or ports.isdisjoint(range(20_000, 20_004)), ports
