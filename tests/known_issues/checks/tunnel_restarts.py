"""The tunnel's TCP connections and its filter across the restarts of agents and connectors."""

import shutil
import signal
import socket
import struct
import time

from checks.tunnel_testbed import (
    BACKEND_HOST,
    REALTIME_PORT,
    STANDARD_PORT,
    TunnelTestbed,
    enter_namespace,
    get_tunnel_status,
    get_vehicle_host,
    require_tunnel_connection,
)
from flows import Flow, assert_delivery, wait_until
from relay import Link
from testbed import Daemon, drop_packets, require_condition

# A sender retransmits 7.4 s and 15 s after its first loss, so this leaves it at least 4 s to wait.
OUTAGE_S = 9.5
TCP_FLAGS_ACK_AND_PUSH = 0x18


class FlowTestbed(TunnelTestbed):
    """Each list has a `realtime` and a `standard` flow in each direction, each on a connection of its own."""

    def __init__(self) -> None:
        super().__init__(gateway_count=2)
        self.link = Link(30)
        agent = self.create_vehicle([self.link])
        agent.config["tunnel"]["inbound"] = []
        self.start_processes()
        self.quiet_flows, self.busy_flows = (
            [
                Flow(*require_tunnel_connection(agent, port)[::step], interval_s)
                for port in [REALTIME_PORT, STANDARD_PORT]
                for step in [1, -1]
            ]
            for interval_s in [None, 0.05]
        )
        for flow in self.quiet_flows:
            flow.send_message()
        time.sleep(5)

    def restart_daemons(
        self, daemons: list[Daemon], signal_number: int, keeps_state: bool = True
    ) -> None:
        """The daemons end while segments wait for the link. A gateway would deliver the backend's, so its quiet flows send later."""
        self.link.is_blocked, end_time = True, time.monotonic() + OUTAGE_S
        for flow in self.quiet_flows[::2]:
            flow.send_message()
        time.sleep(1)
        for daemon in daemons:
            daemon.stop_process(signal_number)
            if not keeps_state:
                shutil.rmtree(daemon.config["state_directory"])
        for flow in self.quiet_flows[1::2]:
            flow.send_message()
        self.link.is_blocked = False
        time.sleep(max(0, end_time - time.monotonic()))
        for daemon in reversed(daemons):
            daemon.start_process()


def assert_recovery(testbed: TunnelTestbed, flows: list[Flow]) -> None:
    """The bound counts from when a new connection works, on a port that tells the filter nothing about `flows`."""
    require_tunnel_connection(testbed.agents[0], STANDARD_PORT + 1)
    assert_delivery(flows, Link(30).compute_bound(), 4)


def check_tunnel_flows_after_agent_stop(has_trigger: bool) -> None:
    testbed = FlowTestbed()
    testbed.restart_daemons(testbed.agents if has_trigger else [], signal.SIGTERM)
    assert_recovery(testbed, testbed.quiet_flows + testbed.busy_flows)


def check_tunnel_flows_after_agent_loses_its_state(has_trigger: bool) -> None:
    testbed = FlowTestbed()
    daemons = testbed.agents if has_trigger else []
    testbed.restart_daemons(daemons, signal.SIGKILL, keeps_state=False)
    assert_recovery(testbed, testbed.quiet_flows + testbed.busy_flows)


def check_tunnel_flows_after_only_connector_crashes(has_trigger: bool) -> None:
    testbed = FlowTestbed()
    # The errors of the connector's host would limit the backoff, and one without power sends none.
    drop_packets("ip saddr 10.20.0.1 ip protocol icmp")
    testbed.restart_daemons(testbed.connectors if has_trigger else [], signal.SIGKILL)
    assert_recovery(testbed, testbed.quiet_flows + testbed.busy_flows)


def check_tunnel_feeds_after_agent_and_connector_crash(has_trigger: bool) -> None:
    """A busy flow can lose an ACK, and then has to wait for its sender's timeout."""
    testbed = FlowTestbed()
    daemons = testbed.agents + testbed.connectors if has_trigger else []
    testbed.restart_daemons(daemons, signal.SIGKILL)
    assert_recovery(testbed, testbed.quiet_flows[:2])
    flows = testbed.busy_flows
    counts = [len(flow.receive_times) for flow in flows]
    assert wait_until(
        lambda: all(len(each.receive_times) > n for each, n in zip(flows, counts)), 60
    ), "a busy flow has not resumed"


def check_tunnel_slow_feed_at_connector_crash_after_outage(has_trigger: bool) -> None:
    """A message that a crashed connector has missed arrives within the bound of its return, also after an outage."""
    link, testbed = Link(30), TunnelTestbed()
    agent = testbed.create_vehicle([link])
    testbed.start_processes()
    flow = Flow(*reversed(require_tunnel_connection(agent)))
    for is_blocked, duration_s in (False, 1), (has_trigger, 40):
        link.is_blocked = is_blocked
        flow.send_message()
        time.sleep(duration_s)
    link.is_blocked = False
    require_condition(lambda: len(flow.receive_times) == 2, "message after the outage")
    time.sleep(1)
    testbed.connectors[0].stop_process()
    flow.send_message()
    testbed.connectors[0].start_process()
    assert_recovery(testbed, [flow])


def build_data_segment(host: str, source_port: int, port: int) -> bytes:
    fields = source_port, port, 1000, 2000, 5 << 4, TCP_FLAGS_ACK_AND_PUSH, 512, 0, 0
    segment = bytearray(struct.pack("!HHIIBBHHH", *fields) + b"scan")
    addresses = socket.inet_aton(BACKEND_HOST) + socket.inet_aton(host)
    covered = addresses + struct.pack("!HH", socket.IPPROTO_TCP, len(segment)) + segment
    total = sum(struct.unpack(f"!{len(covered) // 2}H", covered))
    struct.pack_into("!H", segment, 16, -total % 0xFFFF)
    return bytes(segment)


def count_segments(raw_socket: socket.socket, port: int) -> int:
    """Reads what waits in `raw_socket`, and counts the segments from or to `port`."""
    count = 0
    while True:
        try:
            packet = raw_socket.recv(2000, socket.MSG_DONTWAIT)
        except BlockingIOError:
            return count
        count += port in struct.unpack_from("!HH", packet, (packet[0] & 15) * 4)


def check_tunnel_scan_with_data(has_trigger: bool) -> None:
    """Unlisted segments reach no device and get no answer, before and after a crash that an idle connection survives."""
    testbed, scan_port = TunnelTestbed(), 4444
    agent = testbed.create_vehicle([Link(30)])
    agent.config["tunnel"]["inbound"] = []
    testbed.start_processes()
    flow = Flow(*reversed(require_tunnel_connection(agent, STANDARD_PORT)))
    host = get_vehicle_host(agent)
    scanner = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
    with enter_namespace(agent):
        device = socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
    for _ in range(2):
        ports = range(20, 30 if has_trigger else 20)
        for port in ports:
            scanner.sendto(build_data_segment(host, scan_port, port), (host, 0))
        require_condition(
            lambda ports=ports: (
                get_tunnel_status(agent)["dropped"]["filtered"] >= len(ports)
            ),
            "count of the scan",
        )
        counts = [count_segments(each, scan_port) for each in (device, scanner)]
        assert counts == [0, 0], f"the device and the scanner have got {counts}"
        time.sleep(1)
        # The next connector knows nothing about the connection either.
        for daemon in agent, testbed.connectors[0]:
            daemon.stop_process()
        for daemon in testbed.connectors[0], agent:
            daemon.start_process()
        require_tunnel_connection(agent, STANDARD_PORT + 1)
    flow.send_message()
    assert wait_until(lambda: flow.receive_times, 20), "the connection has not survived"
