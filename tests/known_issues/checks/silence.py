"""Faults in which a live node and a dead one send the same packets; see journal/what-silence-cannot-tell.md."""

import contextlib
import select
import signal
import time
from pathlib import Path

from checks.connectors import find_active_connector
from flows import bind_udp_socket, is_reset, start_thread, wait_until
from testbed import (
    CONNECTOR_PORT,
    SERVICE_HOST,
    Service,
    Testbed,
    add_filter_rule,
    drop_packets,
    require_condition,
    run_shell,
)

FEED, RECORDS = Service(7000, "realtime", True), Service(7001, has_connector=True)


def check_feed_at_long_connector_pause(has_trigger: bool) -> None:
    """A feed survives its connector's pause of 8 s beside another connector, or of 0.5 s without the trigger."""
    testbed = Testbed([FEED], gateway_count=2, connector_count=2)
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(FEED)
    time.sleep(3)
    find_active_connector(testbed).pause_process(8 if has_trigger else 0.5)
    assert not is_reset(vehicle_socket, 10), "the feed was reset"


def check_feed_at_rejecting_filter_before_all_gateways(has_trigger: bool) -> None:
    """A feed survives 8 s in which a filter rejects all UDP to its connector. The trigger also blocks `liveness_port`."""
    testbed = Testbed([FEED], gateway_count=2, is_started=False)
    if has_trigger:
        drop_packets("ip daddr 127.5.0.1 ip protocol tcp")
    for daemon in testbed.connectors + testbed.gateways:
        daemon.start_process()
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(FEED)
    time.sleep(3)
    drop_packets(f"udp sport {CONNECTOR_PORT}")
    add_filter_rule("input", f"udp dport {CONNECTOR_PORT} reject")
    time.sleep(8)
    run_shell("nft flush ruleset")
    assert not is_reset(vehicle_socket, 10), "the feed was reset"


def check_standard_connection_at_silent_connector(has_trigger: bool) -> None:
    """A `standard` connection is reset within 10 s once its connector hangs beside another, as a feed is without the trigger."""
    service = RECORDS if has_trigger else FEED
    testbed = Testbed([service], gateway_count=2, connector_count=2)
    testbed.start_agent()
    vehicle_socket, _service_socket = testbed.open_connection(service)
    time.sleep(3)
    find_active_connector(testbed).process.send_signal(signal.SIGSTOP)
    vehicle_socket.sendall(b"request")
    assert select.select([vehicle_socket], [], [], 10)[0], "no reset within 10 s"


def check_udp_flow_on_silent_address_without_reply_timeout(has_trigger: bool) -> None:
    """A UDP flow leaves an address that silently drops only UDP. Without the trigger, `reply_timeout_ms` is set."""
    hosts = [SERVICE_HOST, "127.4.0.2"]
    service = Service(7000, protocol="udp", host="service.test")
    Path("hosts").write_text("".join(f"{host} {service.host}\n" for host in hosts))
    run_shell("mount --bind hosts /etc/hosts")
    testbed = Testbed([service], is_started=False)
    [gateway] = testbed.gateways
    gateway.config["services"][0]["reply_timeout_ms"] = None if has_trigger else 3000
    gateway.start_process()
    listeners = [testbed.listeners[service], bind_udp_socket((hosts[1], service.port))]

    def answer_requests(index: int) -> None:
        while True:
            _, address = listeners[index].recvfrom(100)
            listeners[index].sendto(hosts[index].encode(), address)

    for index in range(len(hosts)):
        start_thread(answer_requests, index)
    testbed.start_agent()
    source = bind_udp_socket(("127.0.0.1", 0))
    source.settimeout(0.2)

    def send_request() -> str | None:
        source.sendto(b"request", ("127.3.0.1", service.port))
        with contextlib.suppress(TimeoutError):
            return source.recv(100).decode()
        return None

    host = require_condition(send_request, "reply before the fault")
    drop_packets(f"ip daddr {host} ip protocol udp")
    assert wait_until(lambda: send_request() not in (None, host), 20), (
        "the other address has answered no request in 20 s"
    )
