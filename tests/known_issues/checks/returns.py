"""Vehicles that return from an outage with a backlog."""

import socket
import time

from flows import Flow, assert_delivery, start_flows
from relay import Link
from testbed import Service, Testbed

FEED, RECORDS = Service(7000, "realtime", True), Service(7001, has_connector=True)


def check_return_with_backlog_and_new_connections(has_trigger: bool) -> None:
    """Open streams resume within the bound after an outage of 60 s, in whose last 10 s 300 connections have opened."""
    testbed, link = Testbed([FEED, RECORDS], gateway_count=2), Link(60, 1000)
    testbed.start_agent([link])
    flows = [Flow(*testbed.open_connection(FEED), 0.02) for _ in range(2)]
    flows += start_flows(testbed.open_connection(RECORDS), 0.2)
    time.sleep(3)
    link.is_blocked = True
    time.sleep(50)
    clients, client_count = [], 300 if has_trigger else 3
    start_time = time.monotonic()
    for index in range(client_count):
        service = RECORDS if index % 3 else FEED
        clients.append(socket.create_connection(("127.3.0.1", service.port)))
        clients[-1].sendall(bytes(4000))
        time.sleep(
            max(0, start_time + 10 * (index + 1) / client_count - time.monotonic())
        )
    link.is_blocked = False
    assert_delivery(flows, link.compute_bound(), 15)
