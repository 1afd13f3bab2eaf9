"""The tunnel's limits, each beside a feed of the same vehicle and of another."""

import contextlib
import socket
import time

from checks.tunnel_testbed import (
    BACKEND_HOST,
    STANDARD_PORT,
    TunnelTestbed,
    create_udp_pair,
    create_vehicle_socket,
    get_tunnel_status,
    require_tunnel_connection,
)
from flows import Flow, assert_delivery, start_thread, wait_until
from relay import Link
from testbed import Daemon

MAX_DEDICATED_COUNT, MAX_QUEUED_BYTES = 256, 8 << 20
LINK_RATE_KBIT_S = 4000


def start_feeds() -> tuple[TunnelTestbed, Link, list[Flow]]:
    """The link is that of the first vehicle, which gets the load."""
    link, testbed = Link(30, LINK_RATE_KBIT_S), TunnelTestbed(gateway_count=2)
    for each in link, Link(30):
        testbed.create_vehicle([each])
    testbed.start_processes()
    feeds = [
        Flow(*require_tunnel_connection(agent)[::step], interval_s=0.05)
        for agent in testbed.agents
        for step in [1, -1]
    ]
    return testbed, link, feeds


def check_tunnel_flows_beyond_the_stream_limit(has_trigger: bool) -> None:
    """400 connections share streams, lose no byte, and leave none behind."""
    testbed, link, feeds = start_feeds()
    agent, count = testbed.agents[0], 400 if has_trigger else 10
    listener = socket.create_server((BACKEND_HOST, STANDARD_PORT), backlog=1024)
    clients = [create_vehicle_socket(agent) for _ in range(count)]
    answered: list[socket.socket] = []

    def send_echo() -> None:
        with listener.accept()[0] as server, server.makefile("rb") as reader:
            server.sendall(reader.read(1000))
            reader.read()

    def send_request(client: socket.socket) -> None:
        request = client.getsockname()[1].to_bytes(2, "big") * 500
        client.connect(listener.getsockname())
        client.sendall(request)
        with client.makefile("rb") as reader:
            if reader.read(len(request)) == request:
                answered.append(client)

    for client in clients:
        start_thread(send_echo)
        start_thread(send_request, client)
    assert_delivery(feeds, link.compute_bound(), 6)
    assert wait_until(lambda: len(answered) == count, 30), f"{len(answered)} answers"
    flow_count = get_tunnel_status(agent)["flow_count"]
    assert flow_count == 2 + min(count, MAX_DEDICATED_COUNT), f"{flow_count} flows"
    for client in clients:
        client.close()
    assert wait_until(lambda: get_tunnel_status(agent)["flow_count"] == 2, 30), (
        "closed connections have kept their streams"
    )


def fill_queue(daemon: Daemon, sender: socket.socket) -> None:
    """Sends about 10 MB/s until `daemon` counts an overflow."""
    for _ in range(20):
        for _ in range(50):
            for _ in range(70):
                with contextlib.suppress(OSError):
                    sender.send(bytes(1400))
            time.sleep(0.01)
        if get_tunnel_status(daemon)["dropped"]["overflow"]:
            return


def check_tunnel_queue_overflow(has_trigger: bool) -> None:
    """A flood in either direction fills only its own class, shows in the status, and ends with its datagrams' deadline."""
    testbed, link, feeds = start_feeds()
    agent = testbed.agents[0]
    daemons = [agent, testbed.connectors[0]]
    sockets = create_udp_pair(agent, STANDARD_PORT)
    for daemon, sender in zip(daemons, sockets) if has_trigger else []:
        start_thread(fill_queue, daemon, sender)
    assert_delivery(feeds, link.compute_bound(), 8)
    for daemon in daemons:
        status = get_tunnel_status(daemon)
        assert bool(status["dropped"]["overflow"]) == has_trigger, status
        assert status["queued_bytes"] < MAX_QUEUED_BYTES + (1 << 20), status
        assert wait_until(
            lambda daemon=daemon: get_tunnel_status(daemon)["queued_bytes"] < 10_000, 30
        ), f"the queue of {daemon.name} has outlasted its load"
    flow = Flow(*require_tunnel_connection(agent, STANDARD_PORT), interval_s=0.05)
    assert_delivery([flow, *feeds], link.compute_bound(), 2)
