"""TCP and UDP forwards without a fault of a link."""

import contextlib
import itertools
import math
import select
import socket
import time
from pathlib import Path

from flows import (
    bind_udp_socket,
    start_flows,
    start_thread,
    wait_until,
)
from relay import Link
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

RECORDS = Service(7000)
MESSAGE_INDICES = itertools.count()


def deliver_response(service_socket, vehicle_socket):
    """Responds, half-closes and closes. Returns whether the response has arrived."""
    service_socket.sendall(b"response")
    service_socket.shutdown(socket.SHUT_WR)
    service_socket.close()
    try:
        return vehicle_socket.recv(100) == b"response"
    except ConnectionResetError:
        return False


def check_response_before_reset(has_trigger, service=RECORDS):
    """A half-closed response arrives although its service then closes with unread input, as over plain TCP."""
    testbed, request_count, lost_count = Testbed([service]), 40, 0
    testbed.start_agent([Link(60)])
    for _ in range(request_count):
        vehicle_socket, service_socket = testbed.open_connection(service)
        vehicle_socket.sendall(b"body")
        service_socket.recv(4, socket.MSG_PEEK if has_trigger else 0)
        lost_count += not deliver_response(service_socket, vehicle_socket)
    assert lost_count == 0, f"{lost_count} of {request_count} responses were lost"


def check_realtime_response_before_reset(has_trigger):
    """Likewise from a feed's service."""
    check_response_before_reset(has_trigger, Service(7000, "realtime"))


def check_response_after_client_half_close(has_trigger, service=RECORDS):
    """Likewise after the client has half-closed a request that exceeds the service's receive buffer."""
    testbed, request_count, lost_count = Testbed([service]), 20, 0
    testbed.start_agent([Link(40, 50_000)])
    for _ in range(request_count):
        vehicle_socket, service_socket = testbed.open_connection(service)
        vehicle_socket.sendall(bytes(200_000))
        vehicle_socket.shutdown(socket.SHUT_WR)
        while service_socket.recv(100) and not has_trigger:
            pass
        time.sleep(0.4)
        lost_count += not deliver_response(service_socket, vehicle_socket)
    assert lost_count == 0, f"{lost_count} of {request_count} responses were lost"


def check_realtime_response_after_client_half_close(has_trigger):
    """Likewise from a feed's service."""
    check_response_after_client_half_close(has_trigger, Service(7000, "realtime"))


def read_message(listener, arrival_times):
    with contextlib.suppress(OSError), listener.accept()[0] as connection:
        message = connection.recv(100)
        arrival_times[message] = time.monotonic()


def read_messages(listener, arrival_times, delay_s):
    while True:
        read_message(listener, arrival_times)
        time.sleep(delay_s)


def send_messages(count, interval_s, host="127.3.0.1", min_length=0):
    """Uses one connection for each message. Returns the send times by message."""
    send_times = {}
    for _ in range(count):
        message = (b"%d" % next(MESSAGE_INDICES)).ljust(min_length)
        send_times[message] = time.monotonic()
        with (
            contextlib.suppress(ConnectionResetError),
            socket.create_connection((host, RECORDS.port)) as client,
        ):
            client.sendall(message)
        time.sleep(interval_s)
    return send_times


def send_messages_in_outage(link, count, interval_s=0.005):
    link.is_blocked = True
    messages = set(send_messages(count, interval_s))
    link.is_blocked = False
    return messages


def assert_messages_arrive(expected, arrival_times, timeout_s):
    wait_until(lambda: expected <= set(arrival_times), timeout_s)
    lost_count = len(expected - set(arrival_times))
    assert not lost_count, f"{lost_count} of {len(expected)} messages were lost"


def check_connection_burst_to_two_addresses(has_trigger, timeout_s=120):
    """The connections of an outage all reach a service whose name has two addresses."""
    hosts = [SERVICE_HOST, "127.4.0.2"][: 1 + has_trigger]
    Path("hosts").write_text("".join(f"{host} service.test\n" for host in hosts))
    run_shell("mount --bind hosts /etc/hosts")
    service, link = Service(7000, host="service.test"), Link(30)
    testbed, arrival_times = Testbed([service]), {}
    for listener in (
        testbed.listeners[service],
        socket.create_server(("127.4.0.2", service.port)),
    ):
        listener.listen(5)
        start_thread(read_messages, listener, arrival_times, 0.05 * len(hosts))
    testbed.start_agent([link])
    assert_messages_arrive(send_messages_in_outage(link, 600), arrival_times, timeout_s)


def check_burst_rate_with_two_addresses(has_trigger):
    """They arrive as soon as at one address with the same total rate."""
    check_connection_burst_to_two_addresses(has_trigger, 55)


def start_serial_service(link, delay_s):
    """Its listen backlog is 5. Returns the testbed, with one agent, and the arrival times by message."""
    service = Service(7000, "realtime")
    testbed, arrival_times = Testbed([service]), {}
    testbed.listeners[service].listen(5)
    testbed.start_agent([link])
    start_thread(read_messages, testbed.listeners[service], arrival_times, delay_s)
    return testbed, arrival_times


def check_feed_beside_another_vehicles_burst(has_trigger, max_age_s=1.1):
    """A feed with one connection for each message is timely while another vehicle's backlog drains."""
    link = Link(30)
    testbed, arrival_times = start_serial_service(link, 0.02)
    testbed.start_agent(certificate_name="agent-62")
    send_messages_in_outage(link, 600 if has_trigger else 3)
    send_times = send_messages(100, 0.21, "127.3.0.2")
    assert_messages_arrive(set(send_times), arrival_times, 15)
    age_s = max(arrival_times[message] - send_times[message] for message in send_times)
    assert age_s < max_age_s, f"a message took {age_s:.2f} s"


def check_no_loss_beside_another_vehicles_burst(has_trigger):
    """Every message of that feed arrives, at any age."""
    check_feed_beside_another_vehicles_burst(has_trigger, math.inf)


def check_feed_loses_nothing_beside_other_backlogs(has_trigger):
    """A vehicle without an outage sends 10 messages a second to a service that takes 20, while ten backlogs drain."""
    service = Service(7000, "realtime")
    testbed, arrival_times = Testbed([service]), {}
    testbed.listeners[service].listen(128)
    links = [Link(30) for _ in range(10)]
    for link in [Link(30), *links]:
        testbed.start_agent([link])
    start_thread(read_messages, testbed.listeners[service], arrival_times, 0.05)
    for index, link in enumerate(links):
        link.is_blocked = True
        send_messages(120 if has_trigger else 3, 0.005, f"127.3.0.{index + 2}")
    for link in links:
        link.is_blocked = False
    assert_messages_arrive(set(send_messages(300, 0.1)), arrival_times, 70)


def check_outage_backlog_on_slow_link(has_trigger):
    """The 500 messages of an outage, of 1 kB each, return over 256 kbit/s to a service that takes 10 a second."""
    service = Service(7000, "realtime")
    testbed, arrival_times = Testbed([service]), {}
    listener = testbed.listeners[service]
    listener.listen(5)
    link = Link(60, rate_kbit_s=256 if has_trigger else 10_000)
    testbed.start_agent([link])

    def read_whole_messages():
        while True:
            with contextlib.suppress(OSError), listener.accept()[0] as connection:
                arrival_times[connection.makefile("rb").read()] = time.monotonic()
            time.sleep(0.1)

    start_thread(read_whole_messages)
    link.is_blocked = True
    expected = set(send_messages(500, 0.005, min_length=1000))
    link.is_blocked = False
    assert_messages_arrive(expected, arrival_times, 120)


def check_burst_with_one_hung_address(has_trigger):
    """One of a service's two addresses stops accepting for 20 s while an outage's connections drain."""
    Path("hosts").write_text(f"{SERVICE_HOST} service.test\n127.4.0.2 service.test\n")
    run_shell("mount --bind hosts /etc/hosts")
    service, link = Service(7000, host="service.test"), Link(30)
    testbed, arrival_times = Testbed([service]), {}
    second_listener = socket.create_server(("127.4.0.2", service.port), backlog=5)
    testbed.listeners[service].listen(5)
    start_thread(read_messages, testbed.listeners[service], arrival_times, 0.05)

    def read_messages_with_pause():
        for index in itertools.count():
            read_message(second_listener, arrival_times)
            time.sleep(20 if has_trigger and index == 10 else 0.05)

    start_thread(read_messages_with_pause)
    testbed.start_agent([link])
    assert_messages_arrive(send_messages_in_outage(link, 300), arrival_times, 60)


def check_connection_bursts_of_two_outages(has_trigger):
    """The connections of an outage all reach a slow service, although those of a second one join them."""
    link = Link(30)
    _, arrival_times = start_serial_service(link, 0.1)
    expected = send_messages_in_outage(link, 200)
    time.sleep(7 if has_trigger else 30)
    expected |= send_messages_in_outage(link, 100)
    assert_messages_arrive(expected, arrival_times, 50)


def check_long_connection_burst(has_trigger):
    """All connections reach a slow service, although they arrive at three times its rate for 12 s."""
    _, arrival_times = start_serial_service(Link(30), 0.1)
    expected = set(send_messages(400, 0.03 if has_trigger else 0.005))
    assert_messages_arrive(expected, arrival_times, 60)


def check_failover_from_overloaded_service(has_trigger, batch_size=1):
    """Each gateway has its own service. A feed leaves the one that accepts 2 of its 10 connections a second."""
    service = Service(7000, "realtime")
    testbed = Testbed([service], 2, is_started=False)
    listeners = [
        testbed.listeners[service],
        socket.create_server(("127.4.0.2", service.port)),
    ]
    testbed.gateways[1].config["services"] = [
        {"name": service.name, "tcp": f"127.4.0.2:{service.port}"}
    ]
    for gateway in testbed.gateways:
        gateway.start_process()
    testbed.start_agent([Link(30)])
    time.sleep(8)
    primary, healthy_arrival_times = testbed.find_gateway(service), {}
    for index, listener in enumerate(listeners):
        listener.listen(128)
        if has_trigger and index == primary.index:
            start_thread(read_messages, listener, {}, 0.5)
        else:
            start_thread(read_messages, listener, healthy_arrival_times, 0)

    def send_batches():
        for _ in range(900 // batch_size):
            send_messages(batch_size, 0)
            time.sleep(0.1 * batch_size)

    start_thread(send_batches)
    wait_until(lambda: len(healthy_arrival_times) >= 90, 90)
    assert len(healthy_arrival_times) >= 90, "the feed stays on the overloaded service"


def check_failover_from_overload_with_batches(has_trigger):
    """Likewise if the connections come in one batch every 5 s."""
    check_failover_from_overloaded_service(True, 50 if has_trigger else 1)


def check_connection_burst_to_distant_service(has_trigger):
    """The connections of an outage all reach a service with a short accept queue, although their handshakes overlap."""
    testbed, link, arrival_times = Testbed([RECORDS]), Link(30), {}
    listener = testbed.listeners[RECORDS]
    listener.listen(5)
    if has_trigger:
        run_shell(
            "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 5mbit burst 1600 limit 10m"
        )
    testbed.start_agent([link])
    start_thread(read_messages, listener, arrival_times, 0.02)
    assert_messages_arrive(send_messages_in_outage(link, 300, 0.01), arrival_times, 30)


def check_udp_flow_on_silent_address(has_trigger):
    """A UDP flow leaves an address of its service that drops only UDP, and silently."""
    hosts, service = (
        [SERVICE_HOST, "127.4.0.2"],
        Service(7000, protocol="udp", host="service.test"),
    )
    Path("hosts").write_text("".join(f"{host} {service.host}\n" for host in hosts))
    run_shell("mount --bind hosts /etc/hosts")
    testbed = Testbed([service], is_started=False)
    testbed.gateways[0].config["services"][0]["reply_timeout_ms"] = 3000
    testbed.gateways[0].start_process()

    def answer_requests(listener):
        while True:
            listener.sendto(
                listener.getsockname()[0].encode(), listener.recvfrom(100)[1]
            )

    for listener in (
        testbed.listeners[service],
        bind_udp_socket((hosts[1], service.port)),
    ):
        start_thread(answer_requests, listener)
    testbed.start_agent()
    source = bind_udp_socket(("127.0.0.1", 0))

    def send_request(timeout_s):
        source.settimeout(timeout_s)
        source.sendto(b"request", ("127.3.0.1", service.port))
        with contextlib.suppress(TimeoutError):
            return source.recv(100).decode()

    host = require_condition(lambda: send_request(20), "reply before the fault")
    add_filter_rule(
        "input", f"ip daddr {host} {'ip protocol udp' if has_trigger else ''} drop"
    )
    assert wait_until(lambda: send_request(0.1), 30), "no request was answered in 30 s"


def check_connector_behind_rejecting_filter(has_trigger):
    """A feed survives 3 s in which a filter rejects packets to its connector and drops those from it."""
    service = Service(7000, "realtime", has_connector=True)
    testbed = Testbed([service], gateway_count=2)
    testbed.start_agent()
    flows = start_flows(testbed.open_connection(service))
    time.sleep(2)
    drop_packets(f"udp sport {CONNECTOR_PORT}")
    add_filter_rule(
        "input", f"udp dport {CONNECTOR_PORT} {'reject' if has_trigger else 'drop'}"
    )
    time.sleep(3)
    run_shell("nft delete table ip faults")
    time.sleep(6)
    assert not any(flow.error for flow in flows), "the feed was reset"


def check_pause_during_udp_open(has_trigger):
    """No task panics if UDP streams expire in a gateway's pause, while their service's lookup is pending."""
    Path("hosts").write_text(f"{SERVICE_HOST} service.test\n")
    Path("resolv.conf").write_text(
        "nameserver 127.9.0.1\noptions timeout:5 attempts:1\n"
    )
    Path("nsswitch.conf").write_text("hosts: dns files\n")
    run_shell(
        "for name in hosts resolv.conf nsswitch.conf; do mount --bind $name /etc/$name; done"
    )
    _silent_resolver = bind_udp_socket(("127.9.0.1", 53))
    service = Service(7000, "realtime", False, "udp", "service.test")
    testbed = Testbed([service])
    agent = testbed.create_agent([Link(300)])
    agent.config["forwards"][0]["deadline_ms"] = 500
    agent.start_process()
    time.sleep(3)

    def send_datagrams(index):
        client = bind_udp_socket(("127.7.0.2", 10_000 + index))
        time.sleep(index * 0.1)
        while True:
            client.sendto(bytes([index]), ("127.3.0.1", service.port))
            time.sleep(0.05)

    for index in range(20):
        start_thread(send_datagrams, index)
    time.sleep(0.6)
    if has_trigger:
        testbed.gateways[0].pause_process(1.5)
    time.sleep(9)
    assert "panicked at" not in Path("gateway-0.log").read_text()


def check_dropped_handshake_of_silent_client(has_trigger: bool) -> None:
    """A client that waits for a greeting is reset if its service has missed the handshake, and only then."""
    service = Service(7000)
    testbed = Testbed([service])
    testbed.start_agent()
    run_shell("sysctl -qw net.ipv4.tcp_syncookies=2")
    address, listener = ("127.3.0.1", service.port), testbed.listeners[service]
    accepted_client = socket.create_connection(address)
    service_socket, _ = listener.accept()
    if has_trigger:
        # This is what a full accept queue does.
        source_port = service_socket.getpeername()[1]
        drop_packets(
            f"ip daddr {listener.getsockname()[0]} tcp dport {listener.getsockname()[1]} "
            f"tcp sport != {source_port} tcp flags == ack"
        )
    client = socket.create_connection(address)
    time.sleep(5)
    run_shell("nft flush ruleset")
    is_reset = bool(select.select([client], [], [], 135)[0])
    assert is_reset == has_trigger, f"is_reset is {is_reset}"
    service_socket.sendall(b"greeting")
    assert accepted_client.recv(100) == b"greeting"
