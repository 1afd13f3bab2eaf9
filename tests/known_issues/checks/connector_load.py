"""Connectors with many connections, or with too little CPU time."""

import signal
import socket
import threading
import time

from checks.connectors import find_active_connector
from checks.measurements import measure_ages
from flows import Flow, assert_delivery, start_thread
from recorder.overload import read_cpu_time_s
from testbed import SETUP_TIMEOUT_S, Daemon, Service, Testbed

FEED, RECORDS = Service(7000, "realtime", True), Service(7001, has_connector=True)
MAX_FEED_AGE_S = 0.1
# Promise 3's bound on loopback.
BOUND_S = 1


def open_connections(
    testbed: Testbed, vehicle_index: int, connection_count: int
) -> list[tuple[socket.socket, socket.socket]]:
    """The sockets of a pair need not belong to the same connection."""
    listener, pairs = testbed.listeners[RECORDS], []
    listener.settimeout(SETUP_TIMEOUT_S)
    while len(pairs) < connection_count:
        address = f"127.3.0.{vehicle_index + 1}", RECORDS.port
        clients = [socket.create_connection(address) for _ in range(50)]
        for client in clients:
            client.sendall(b"\0")
        pairs += [(client, listener.accept()[0]) for client in clients]
    return pairs


def check_feed_at_upgrade_with_many_connections(has_trigger: bool) -> None:
    """A feed stays under 100 ms old while its connector is upgraded in place with 9,000 connections, or 450 without the trigger."""
    testbed, pairs = Testbed([FEED, RECORDS]), []
    for index in range(9):
        testbed.start_agent()
        pairs += open_connections(testbed, index, 1000 if has_trigger else 50)
    feed = Flow(*testbed.open_connection(FEED), 0.02)
    time.sleep(3)
    threading.Timer(
        0.5, testbed.connectors[0].process.send_signal, [signal.SIGUSR2]
    ).start()
    age_s = max(measure_ages(feed, 5))
    assert age_s <= MAX_FEED_AGE_S, f"a sample was {age_s:.2f} s old"


def limit_cpu_time(daemon: Daemon, core_count: float) -> None:
    """Suspends `daemon` whenever it has used more than `core_count` since the call."""
    start_time, start_cpu_time_s = time.monotonic(), read_cpu_time_s(daemon)
    while True:
        used_s = read_cpu_time_s(daemon) - start_cpu_time_s
        excess_s = used_s / core_count - (time.monotonic() - start_time)
        if excess_s > 0:
            daemon.pause_process(min(excess_s, 0.2))
        time.sleep(0.001)


def check_standard_flow_on_connector_without_cpu_time(has_trigger: bool) -> None:
    """A `standard` flow keeps the bound while its connector gets a third of its CPU time, and another is idle."""
    testbed = Testbed([RECORDS], connector_count=2)
    testbed.start_agent()
    flow = Flow(*testbed.open_connection(RECORDS), 0.2)
    connector = find_active_connector(testbed)
    pairs = open_connections(testbed, 0, 1500)

    def send_messages() -> None:
        while True:
            for client, _ in pairs:
                client.sendall(b"status")
            time.sleep(0.2)

    start_thread(send_messages)
    time.sleep(2)
    start_cpu_time_s = read_cpu_time_s(connector)
    time.sleep(5)
    core_count = (read_cpu_time_s(connector) - start_cpu_time_s) / 5
    if has_trigger:
        start_thread(limit_cpu_time, connector, core_count / 3)
    assert_delivery([flow], BOUND_S, 25)
