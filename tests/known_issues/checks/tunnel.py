"""The IP tunnel's stalls, losses and data use."""

import contextlib
import signal
import socket
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.measurements import DatagramCounter, measure_loss_percent
from checks.tunnel_testbed import (
    BACKEND_HOST,
    REALTIME_PORT,
    STANDARD_PORT,
    TunnelTestbed,
    create_udp_pair,
    create_vehicle_socket,
    enter_namespace,
    get_vehicle_host,
    open_tunnel_connection,
    require_tunnel_connection,
)
from flows import DatagramFlow, Flow, assert_delivery, start_thread, wait_until
from relay import Link
from testbed import (
    CONNECTOR_PORT,
    Daemon,
    add_filter_rule,
    drop_packets,
    format_toml,
    require_condition,
    run_shell,
)


def start_vehicle(*links: Link) -> tuple[TunnelTestbed, Daemon]:
    testbed = TunnelTestbed(gateway_count=2)
    agent = testbed.create_vehicle(list(links))
    testbed.start_processes()
    return testbed, agent


def start_downlink_feed(agent: Daemon) -> Flow:
    return Flow(*reversed(require_tunnel_connection(agent)), interval_s=0.2)


def mark_packets(gateway: Daemon, connector: Daemon) -> None:
    """Selects the pair for `drop_marked_packets`. The gateways share an address, so the connector's host needs a TTL as its mark."""
    host = connector.config["listen"].split(":")[0]
    selector = f"meta skgid {gateway.group_id} ip daddr {host}"
    add_filter_rule("output", f"{selector} ip ttl set 7 ct mark set 1")


def drop_marked_packets(connectors: list[Daemon]) -> None:
    drop_packets("ct mark 1")
    for connector in connectors:
        with enter_namespace(connector):
            drop_packets("ip ttl 7")


def check_tunnel_feed_after_upgrade_in_outage(has_trigger: bool) -> None:
    """Feeds resume within the bound after an outage of 16 s, in which their connector was upgraded."""
    link = Link(30)
    testbed, agent = start_vehicle(link)
    # A feed whose acknowledgment is in flight as the outage begins resumes at once, so their phases differ.
    feeds = []
    for _ in range(4):
        feeds.append(start_downlink_feed(agent))
        time.sleep(0.25)
    time.sleep(3)
    link.is_blocked = True
    time.sleep(2)
    if has_trigger:
        testbed.connectors[0].process.send_signal(signal.SIGUSR2)
    time.sleep(14)
    link.is_blocked = False
    assert_delivery(feeds, link.compute_bound(), 15)


def check_tunnel_datagram_age_after_upgrade_in_outage(has_trigger: bool) -> None:
    """Datagrams that wait in a gateway expire after 10 s, also if their connector is upgraded meanwhile."""
    link = Link(30)
    testbed, agent = start_vehicle(link)
    require_tunnel_connection(agent)
    flow = DatagramFlow(*reversed(create_udp_pair(agent, REALTIME_PORT)), 0.1, 100)
    time.sleep(3)
    link.is_blocked = True
    time.sleep(2)
    if has_trigger:
        testbed.connectors[0].process.send_signal(signal.SIGUSR2)
    time.sleep(14)
    earlier_count, link.is_blocked = len(flow.ages_s), False
    require_condition(lambda: len(flow.ages_s) > earlier_count, "datagram")
    time.sleep(2)
    assert max(flow.ages_s) < 11, f"a datagram was {max(flow.ages_s):.1f} s old"


def check_tunnel_segment_after_long_outage(has_trigger: bool) -> None:
    """A segment from the backend waits 90 s for coverage, also if an earlier one expires at the documented 100 s."""
    link = Link(30)
    _, agent = start_vehicle(link)
    # TCP reaches such a retransmission timeout by itself after 2 minutes of an outage.
    run_shell("ip route replace 10.64.0.0/16 via 10.20.0.1 rto_min 120s")
    flow = Flow(*reversed(require_tunnel_connection(agent)))
    time.sleep(1)
    link.is_blocked = True
    flow.send_message()
    age_s = 90 if has_trigger else 60
    time.sleep(104 - age_s)
    # Its acknowledgment makes TCP repeat the first segment.
    flow.send_message()
    time.sleep(age_s)
    link.is_blocked = False
    assert_delivery([flow], link.compute_bound(), 4)


def check_tunnel_datagrams_at_upgrade(has_trigger: bool) -> None:
    """A connector's upgrades in place lose no datagram to a vehicle."""
    testbed, agent = start_vehicle(Link(100))
    require_tunnel_connection(agent)
    counter = DatagramCounter(
        *reversed(create_udp_pair(agent, REALTIME_PORT)), 0.01, 100
    )
    time.sleep(3)

    def upgrade_connector() -> None:
        for _ in range(3):
            time.sleep(1)
            testbed.connectors[0].process.send_signal(signal.SIGUSR2)
            time.sleep(3)

    if has_trigger:
        start_thread(upgrade_connector)
    loss_percent = measure_loss_percent([counter], 12)
    assert loss_percent == 0, f"{loss_percent:.1f}% of the datagrams were lost"


def check_tunnel_flows_at_upgrades_that_change_workers(has_trigger: bool) -> None:
    """Upgrades lose no datagram in either direction or in any queue of the device, and refuse no connection."""
    testbed = TunnelTestbed(gateway_count=2)
    connector, agent = testbed.connectors[0], testbed.create_vehicle([Link(30)])
    connector.config["workers"] = 3
    testbed.start_processes()
    require_tunnel_connection(agent)
    counters = []
    for port in [REALTIME_PORT, *range(STANDARD_PORT, STANDARD_PORT + 7)]:
        sockets = create_udp_pair(agent, port)
        counters.append(DatagramCounter(*sockets, 0.01, 100))
        counters.append(DatagramCounter(*reversed(sockets), 0.01, 100))
    with enter_namespace(agent):
        listener = socket.create_server((get_vehicle_host(agent), 22), backlog=4096)
    errors: list[OSError] = []

    def open_connection() -> None:
        try:
            socket.create_connection(listener.getsockname()).close()
        except OSError as error:
            errors.append(error)

    def upgrade_connector() -> None:
        for worker_count in [3, 2, 4]:
            connector.config["workers"] = worker_count
            Path(f"{connector.name}.toml").write_text(format_toml(connector.config))
            connector.process.send_signal(signal.SIGUSR2)
            for _ in range(60):
                start_thread(open_connection)
                time.sleep(0.05)

    time.sleep(3)
    if has_trigger:
        start_thread(upgrade_connector)
    loss_percent = measure_loss_percent(counters, 10)
    upgrade_count = (
        Path(f"{connector.name}.log").read_text().count("connector upgraded")
    )
    assert upgrade_count == 3 * has_trigger, f"{upgrade_count} upgrades have succeeded"
    assert loss_percent == 0, f"{loss_percent:.2f}% of the datagrams were lost"
    assert not errors, f"{len(errors)} connections have failed: {errors[0]}"


def check_tunnel_feeds_after_agent_restart(has_trigger: bool) -> None:
    """Feeds from the backend resume within the bound of an agent's return, 9 s after its crash or stop."""
    link, testbed = Link(30), TunnelTestbed(gateway_count=2)
    for _ in range(2):
        # The new process then has to ask the device for each connection.
        testbed.create_vehicle([link]).config["tunnel"]["inbound"] = []
    testbed.start_processes()
    feeds = []
    for agent in testbed.agents:
        for port in [REALTIME_PORT, STANDARD_PORT]:
            sockets = require_tunnel_connection(agent, port)
            feeds.append(Flow(*reversed(sockets), interval_s=0.05))
    time.sleep(2)
    if has_trigger:
        for agent, number in zip(testbed.agents, [signal.SIGKILL, signal.SIGTERM]):
            agent.stop_process(number)
        time.sleep(9)
        for agent in testbed.agents:
            agent.start_process()
    for agent in testbed.agents:
        require_tunnel_connection(agent)
    assert_delivery(feeds, link.compute_bound(), 4)


def check_tunnel_uplink_feed_after_agent_restart(has_trigger: bool) -> None:
    """A feed from the vehicle resumes within the bound after an outage of 10 s, in which its agent has crashed."""
    link = Link(30)
    _, agent = start_vehicle(link)
    feed = Flow(*require_tunnel_connection(agent), interval_s=0.05)
    time.sleep(2)
    link.is_blocked = True
    time.sleep(10)
    if has_trigger:
        agent.stop_process()
        agent.start_process()
    link.is_blocked = False
    require_tunnel_connection(agent)
    assert_delivery([feed], link.compute_bound(), 4)


def check_tunnel_requests_opened_in_outage(has_trigger: bool) -> None:
    """80 requests of 20 kB, opened in an outage of 12 s, arrive within 20 s of its end. They need 4 s on the links."""
    links, request_count, request_length = [Link(30, 2000), Link(60, 2000)], 80, 20_000
    _, agent = start_vehicle(*links)
    require_tunnel_connection(agent, STANDARD_PORT + 1)
    listener = socket.create_server((BACKEND_HOST, STANDARD_PORT), backlog=1024)
    clients = [create_vehicle_socket(agent) for _ in range(request_count)]
    lengths: list[int] = []

    def send_request(client: socket.socket) -> None:
        with contextlib.suppress(OSError):
            client.connect((BACKEND_HOST, STANDARD_PORT))
            client.sendall(bytes(request_length))

    def receive_request() -> None:
        with listener.accept()[0].makefile("rb") as reader:
            lengths.append(len(reader.read(request_length)))

    time.sleep(2)
    for link in links:
        link.is_blocked = has_trigger
    time.sleep(0.5)
    for client in clients:
        start_thread(receive_request)
        start_thread(send_request, client)
    time.sleep(11.5 * has_trigger)
    for link in links:
        link.is_blocked = False
    assert wait_until(lambda: lengths.count(request_length) == request_count, 20), (
        f"only {lengths.count(request_length)} of {request_count} requests have arrived"
    )


def check_tunnel_feed_beside_new_realtime_flows(has_trigger: bool) -> None:
    """A feed stays within the bound while 300 `realtime` connections open at once on 1 Mbit/s."""
    link, testbed = Link(30, 1000), TunnelTestbed(gateway_count=2, connector_count=2)
    agent = testbed.create_vehicle([link])
    testbed.start_processes()
    feed = Flow(*require_tunnel_connection(agent), interval_s=0.05)
    listener = socket.create_server((BACKEND_HOST, REALTIME_PORT), backlog=1024)
    clients = [create_vehicle_socket(agent) for _ in range(300 if has_trigger else 10)]
    time.sleep(2)
    for client in clients:
        client.setblocking(False)
        client.connect_ex(listener.getsockname())
    assert_delivery([feed], link.compute_bound(), 8)


def find_primary_index(agent: Daemon) -> int:
    gateways = require_condition(
        lambda: (agent.get_status() or {}).get("gateways"), f"gateway of {agent.name}"
    )
    primary = min(gateways, key=lambda gateway: gateway["standby"])
    return socket.inet_aton(primary["address"].split(":")[0])[3] - 1


def check_tunnel_feed_at_partition_after_crash(has_trigger: bool) -> None:
    """Feeds stay within the bound if the sites are partitioned 1 s after the crash of their primary gateway."""
    testbed = TunnelTestbed(gateway_count=4, connector_count=2)
    for daemon in testbed.connectors + testbed.gateways:
        daemon.config["site"] = "ab"[daemon.index % 2]
    # Only some orders of preference lead a vehicle to the other site's second gateway first.
    for _ in range(12):
        testbed.create_vehicle([Link(30), Link(60)])
    testbed.start_processes()
    # The agents learn the sites and dial their standbys.
    time.sleep(10)
    primary_indexes = list(map(find_primary_index, testbed.agents))
    crashed_index = statistics.mode(primary_indexes)
    testbed.route_to_connector(crashed_index % 2)
    for gateway in testbed.gateways:
        mark_packets(gateway, testbed.connectors[1 - gateway.index % 2])
    feeds = [
        start_downlink_feed(agent)
        for agent, index in zip(testbed.agents, primary_indexes)
        if index == crashed_index
    ]
    time.sleep(3)
    testbed.gateways[crashed_index].stop_process()
    time.sleep(1 if has_trigger else 6)
    start_thread(drop_marked_packets, testbed.connectors)
    assert_delivery(feeds, Link(30).compute_bound(), 8)


def assert_vehicles_are_reachable(testbed: TunnelTestbed, connector_index: int) -> None:
    testbed.route_to_connector(connector_index)

    def open_connection(agent: Daemon) -> object:
        port = STANDARD_PORT + agent.index
        return wait_until(lambda: open_tunnel_connection(agent, port, 5), 20)

    with ThreadPoolExecutor(len(testbed.agents)) as pool:
        failure_count = list(pool.map(open_connection, testbed.agents)).count(None)
    assert failure_count == 0, (
        f"{failure_count} of {len(testbed.agents)} vehicles get no packet from connector {connector_index}"
    )


def check_tunnel_connector_behind_one_gateway(has_trigger: bool) -> None:
    """Starting vehicles get packets from a connector that only one of their two gateways reaches."""
    testbed = TunnelTestbed(gateway_count=2, connector_count=2)
    for _ in range(6):
        testbed.create_vehicle([Link(30)])
    if has_trigger:
        mark_packets(testbed.gateways[0], testbed.connectors[0])
        drop_marked_packets(testbed.connectors)
    testbed.start_processes(peer_count=1)
    assert_vehicles_are_reachable(testbed, 0)


def check_tunnel_connector_behind_a_third_gateway(has_trigger: bool) -> None:
    """A starting vehicle gets packets from a connector that only a gateway other than its two reaches."""
    testbed = TunnelTestbed(gateway_count=3, connector_count=2)
    agent = testbed.create_vehicle([Link(30)])
    testbed.start_processes()
    require_condition(lambda: len(agent.get_status()["gateways"]) == 2, "standby")
    time.sleep(3)
    addresses = [gateway["address"] for gateway in agent.get_status()["gateways"]]
    agent.stop_process(signal.SIGTERM)
    for address in addresses[: 1 + has_trigger]:
        index = socket.inet_aton(address.split(":")[0])[3] - 1
        mark_packets(testbed.gateways[index], testbed.connectors[0])
    drop_marked_packets(testbed.connectors)
    time.sleep(3)
    agent.start_process()
    assert_vehicles_are_reachable(testbed, 0)


def check_tunnel_feed_at_cut_of_both_gateways(has_trigger: bool) -> None:
    """A feed from the backend stays within the bound if only a third gateway still reaches its connector."""
    link, testbed = Link(30), TunnelTestbed(gateway_count=3, connector_count=2)
    agent = testbed.create_vehicle([link])
    testbed.start_processes()
    feed = start_downlink_feed(agent)
    time.sleep(3)
    for gateway in agent.get_status()["gateways"][: 1 + has_trigger]:
        index = socket.inet_aton(gateway["address"].split(":")[0])[3] - 1
        mark_packets(testbed.gateways[index], testbed.connectors[0])
    time.sleep(1)
    start_thread(drop_marked_packets, testbed.connectors)
    assert_delivery([feed], link.compute_bound(), 20)


def check_tunnel_connectors_with_two_addresses(has_trigger: bool) -> None:
    """Vehicles get packets from each of four connectors whose names have two addresses."""
    testbed, lines = TunnelTestbed(connector_count=4), []
    run_shell("ip address add fd00:20::100/64 dev backend nodad")
    for connector in testbed.connectors:
        hosts = f"10.20.0.{connector.index + 1}", f"fd00:20::{connector.index + 1}"
        with enter_namespace(connector):
            run_shell(f"ip address add {hosts[1]}/64 dev eth0 nodad")
        connector.config["listen"] = f"[::]:{CONNECTOR_PORT}"
        lines += [f"{host} {connector.name}.test" for host in hosts[: 1 + has_trigger]]
    Path("hosts").write_text("\n".join(lines) + "\n")
    run_shell("mount --bind hosts /etc/hosts")
    testbed.gateways[0].config["tunnel"]["connectors"] = [
        f"{connector.name}.test:{CONNECTOR_PORT}" for connector in testbed.connectors
    ]
    for _ in range(6):
        testbed.create_vehicle([Link(30)])
    testbed.start_processes(peer_count=1)
    for connector in testbed.connectors:
        assert_vehicles_are_reachable(testbed, connector.index)
