"""Stalls past promise 3's bound, and the cost of an idle backup link."""

import contextlib
import itertools
import signal
import socket
import struct
import time

from flows import (
    DatagramFlow,
    Flow,
    assert_delivery,
    bind_udp_socket,
    start_flows,
    start_thread,
    wait_until,
)
from relay import Link
from testbed import (
    Service,
    Testbed,
    cut_connector,
    drop_packets,
    require_condition,
    run_shell,
)

DIRECT_FEED, RECORDS = Service(7000, "realtime"), Service(7003, has_connector=True)


def check_idle_stream_after_loss_of_connector(has_trigger, cut_delay_s=0):
    """A message to an idle stream arrives within the bound after its gateway has lost the connector."""
    testbed, modem = Testbed([RECORDS], gateway_count=2), Link(60)
    testbed.start_agent([modem])
    downlink = Flow(*reversed(testbed.open_connection(RECORDS)))
    time.sleep(5)
    if has_trigger:
        cut_connector(testbed.find_gateway(RECORDS), testbed.connectors[0], cut_delay_s)
    time.sleep(1 - cut_delay_s)
    downlink.send_message()
    assert_delivery([downlink], modem.compute_bound(), 10)


def check_idle_stream_at_loss_of_connector(has_trigger):
    """The same holds for a message that is sent at the time of the loss, not 1 s later."""
    check_idle_stream_after_loss_of_connector(has_trigger, cut_delay_s=1)


def check_idle_stream_after_two_losses_of_connector(has_trigger):
    """A message to an idle stream arrives within the bound after its primary and standby have lost the connector."""
    testbed, modem = Testbed([RECORDS], gateway_count=3), Link(60)
    testbed.start_agent([modem])
    downlink = Flow(*reversed(testbed.open_connection(RECORDS)))
    time.sleep(5)
    for gateway in testbed.rank_gateways()[: 2 if has_trigger else 1]:
        cut_connector(gateway, testbed.connectors[0])
    time.sleep(1)
    downlink.send_message()
    assert_delivery([downlink], modem.compute_bound(), 10)


def has_connector(gateway):
    status = gateway.get_status()
    return status and status["connectors"][0]["state"] == "connected"


def check_failover_after_connector_outage(has_trigger, loss_count=1):
    """After a connector's outage, new connections work within the bound once any gateway reaches it."""
    testbed, modem = Testbed([RECORDS], gateway_count=loss_count + 1), Link(60)
    connector = testbed.connectors[0]
    testbed.start_agent([modem])

    first = testbed.find_gateway(RECORDS)
    connector.stop_process()
    require_condition(
        lambda: testbed.find_gateway(RECORDS) is not first, "move to another gateway"
    )
    time.sleep(8)
    # If the forward still moves, the cut follows a move, which would start a whole backoff interval.
    previous = testbed.find_gateway(RECORDS)
    wait_until(lambda: testbed.find_gateway(RECORDS) is not previous, 12)
    current = testbed.find_gateway(RECORDS)
    order = sorted(
        testbed.gateways,
        key=lambda each: (each is not current, each is not previous, each is not first),
    )
    isolated = order[: loss_count if has_trigger else 0]
    for gateway in isolated:
        cut_connector(gateway, connector)
    connector.start_process()
    others = [gateway for gateway in testbed.gateways if gateway not in isolated]
    require_condition(
        lambda: all(map(has_connector, others)), "connection to the restarted connector"
    )
    testbed.assert_new_connection(RECORDS, modem.compute_bound())


def check_failover_after_connector_outage_and_two_losses(has_trigger):
    """The same holds if the forward's first gateway stays cut off too."""
    check_failover_after_connector_outage(has_trigger, loss_count=2)


def check_crash_of_the_standbys_gateway(has_trigger):
    """A feed that has moved to the standby's gateway survives the crash of that within the bound."""
    feed = Service(7000, "realtime", has_connector=True)
    testbed, modem = Testbed([feed], gateway_count=2), Link(60)
    testbed.start_agent([modem])
    sockets = testbed.open_connection(feed)
    time.sleep(3)
    primary = testbed.find_gateway(feed)
    if has_trigger:
        cut_connector(primary, testbed.connectors[0])
        require_condition(
            lambda: testbed.find_gateway(feed) is not primary, "move to the standby"
        )
        run_shell("nft flush ruleset")
        require_condition(lambda: has_connector(primary), "connection to the connector")
    flows = start_flows(sockets)
    time.sleep(3)
    testbed.find_gateway(feed).stop_process()
    assert_delivery(flows, modem.compute_bound(), 6)


def check_return_to_a_restarted_gateway(has_trigger):
    """A forward returns to the gateway that had lost the connector, also if that restarts meanwhile."""
    testbed = Testbed([RECORDS], gateway_count=2)
    testbed.start_agent([Link(30)])
    time.sleep(3)
    primary = testbed.find_gateway(RECORDS)
    cut_connector(primary, testbed.connectors[0])
    require_condition(
        lambda: testbed.find_gateway(RECORDS) is not primary, "move to the standby"
    )
    run_shell("nft flush ruleset")
    if has_trigger:
        primary.stop_process(signal.SIGTERM)
        primary.start_process()
    assert wait_until(lambda: testbed.find_gateway(RECORDS) is primary, 100), (
        "the forward has not returned within two rounds of rebalancing"
    )


def check_idle_stream_after_failed_probe(has_trigger):
    """An idle stream leaves a gateway without the connector, although the standby restarts during the first probe."""
    testbed, modem = Testbed([RECORDS], gateway_count=2), Link(60)
    testbed.start_agent([modem])
    downlink = Flow(*reversed(testbed.open_connection(RECORDS)))
    time.sleep(5)
    primary = testbed.find_gateway(RECORDS)
    standby = testbed.gateways[1 - primary.index]
    cut_connector(primary, testbed.connectors[0], 1)
    if has_trigger:
        standby.process.send_signal(signal.SIGSTOP)
        time.sleep(1.5)
        standby.stop_process()
        standby.start_process()
    time.sleep(1.5)
    downlink.send_message()
    assert_delivery([downlink], modem.compute_bound(), 10)


def check_idle_stream_at_gateway_crash(has_trigger):
    """A message to an idle stream arrives within the bound after its gateway's crash."""
    testbed, modem = Testbed([RECORDS], gateway_count=2), Link(60)
    testbed.start_agent([modem])
    downlink = Flow(*reversed(testbed.open_connection(RECORDS)))
    time.sleep(5)
    if has_trigger:
        testbed.find_gateway(RECORDS).stop_process()
    downlink.send_message()
    assert_delivery([downlink], modem.compute_bound(), 10)


def check_direct_flow_at_uplink_cut(has_trigger):
    """A direct UDP flow continues within the bound after only the packets to its gateway are dropped."""
    service = Service(7000, "realtime", protocol="udp")
    testbed, modem = Testbed([service], gateway_count=2), Link(60)
    testbed.start_agent([modem])
    start_direct_udp_flow(service)
    time.sleep(5)
    if has_trigger:
        drop_packets(f"ip daddr 127.2.0.{testbed.find_gateway(service).index + 1}")
    assert_datagram_gaps(testbed.listeners[service], modem.compute_bound(), 10)


def check_direct_flow_with_links_to_different_gateways(has_trigger):
    """The same holds when the only link to its gateway loses it, and only another link reaches the standby."""
    service = Service(7000, "realtime", protocol="udp")
    testbed, first, second = Testbed([service], gateway_count=2), Link(30), Link(60)
    testbed.start_agent([first, second])
    start_direct_udp_flow(service)
    time.sleep(3)
    primary_index = testbed.find_gateway(service).index
    first.blocked_gateways.add(1 - primary_index)
    second.blocked_gateways.add(primary_index)
    time.sleep(5)
    if has_trigger:
        first.blocked_gateways.add(primary_index)
    assert_datagram_gaps(testbed.listeners[service], second.compute_bound(), 10)


def start_direct_udp_flow(service):
    def send_datagrams():
        sender = bind_udp_socket(("127.0.0.1", 0))
        while True:
            sender.sendto(bytes(200), ("127.3.0.1", service.port))
            time.sleep(0.05)

    start_thread(send_datagrams)


def assert_datagram_gaps(receiver, bound_s, observation_s):
    """Asserts that `receiver` waits at most `bound_s` for a datagram from any source in the next `observation_s`."""
    receive_times = [time.monotonic()]
    receiver.settimeout(observation_s)
    while receive_times[-1] < receive_times[0] + observation_s:
        with contextlib.suppress(TimeoutError):
            receiver.recv(1)
        receive_times.append(time.monotonic())
    gap_s = max(end - start for start, end in itertools.pairwise(receive_times))
    assert gap_s <= bound_s, (
        f"a gap of {gap_s:.2f} s exceeds the bound of {bound_s:.2f} s"
    )


def check_second_connector_outage(has_trigger):
    """New connections work within the bound after a short second outage, in which a gateway loses the connector."""
    testbed, modem = Testbed([RECORDS], gateway_count=3), Link(60)
    agent, connector = testbed.start_agent([modem]), testbed.connectors[0]
    if has_trigger:
        connector.stop_process(signal.SIGTERM)
        time.sleep(9)
        connector.start_process()
        require_condition(agent.is_connected, "new session")
        time.sleep(1)
    connector.stop_process(signal.SIGTERM)
    time.sleep(0.9)
    isolated = testbed.find_gateway(RECORDS)
    cut_connector(isolated, connector)
    connector.start_process()
    others = [gateway for gateway in testbed.gateways if gateway is not isolated]
    require_condition(
        lambda: all(map(has_connector, others)), "connection to the restarted connector"
    )
    testbed.assert_new_connection(RECORDS, modem.compute_bound())


def check_gateway_crash_on_satellite(has_trigger):
    """A stream continues within the bound when both of its gateways crash while only the satellite link works."""
    testbed, modem, satellite = (
        Testbed([RECORDS], gateway_count=3),
        Link(30),
        Link(650, 1000, is_backup=True),
    )
    testbed.start_agent([modem, satellite])
    flows = start_flows(testbed.open_connection(RECORDS))
    time.sleep(3)
    gateways = testbed.rank_gateways()
    modem.is_blocked = True
    time.sleep(6)
    for gateway in gateways[:2] if has_trigger else []:
        gateway.stop_process()
    assert_delivery(flows, satellite.compute_bound(), 20)


def check_class_failover_on_satellite(has_trigger):
    """New connections work within the bound after their class's only link has lost the gateway."""
    service = Service(7001)
    testbed = Testbed([DIRECT_FEED, service], gateway_count=2)
    modem, satellite = Link(70), Link(650, 1000, is_backup=True)
    testbed.start_agent([Link(30, classes=["realtime"]), modem, satellite])
    start_flows(testbed.open_connection(DIRECT_FEED))
    start_flows(testbed.open_connection(service))
    time.sleep(3)
    modem.is_blocked = True
    time.sleep(8)
    if has_trigger:
        satellite.blocked_gateways.add(testbed.find_gateway(service).index)
    time.sleep(satellite.compute_bound())
    testbed.assert_new_connection(service, 1)


def check_uplink_beside_backlog_of_replies(has_trigger):
    """A UDP flow's uplink stays within the bound while its replies exceed the downlink's rate."""
    service = Service(7000, "realtime", has_connector=True, protocol="udp")
    testbed, modem = Testbed([service], gateway_count=2), Link(60, 500)
    testbed.start_agent([modem])
    vehicle_socket, service_socket = testbed.open_udp_flow(service)
    uplink = DatagramFlow(vehicle_socket, service_socket, 0.2, 2500)
    DatagramFlow(service_socket, vehicle_socket, 0.02 if has_trigger else 0.2, 2500)
    time.sleep(45)
    assert max(uplink.ages_s) <= modem.compute_bound(), (
        f"a datagram was {max(uplink.ages_s):.2f} s old"
    )


def check_video_with_repeated_pauses(has_trigger):
    """Video keeps its rate while its gateway's host pauses the process for 300 ms again and again."""
    service = Service(7000, "video", protocol="udp")
    testbed = Testbed([service])
    testbed.start_agent([Link(30, 4000), Link(60, 4000)])
    video = DatagramFlow(*testbed.open_udp_flow(service), 1 / 30, 13_000)
    time.sleep(5)
    for _ in range(40 if has_trigger else 1):
        testbed.gateways[0].pause_process(0.3)
        time.sleep(0.05)
    time.sleep(5)
    assert max(video.ages_s) <= 3, (
        f"a frame was {max(video.ages_s):.1f} s old, against a deadline of 3 s"
    )


def check_aborts_of_a_barred_class(has_trigger):
    """Aborted connections cause no lasting traffic on a link that bars their class."""
    testbed, modem = Testbed([RECORDS], gateway_count=2), Link(40)
    metered = Link(70, is_backup=True, classes=["realtime"])
    testbed.start_agent([modem, metered])
    time.sleep(3)
    modem.is_blocked = True
    time.sleep(5)

    def measure_bytes():
        start_count = metered.byte_count
        time.sleep(21)
        return metered.byte_count - start_count

    idle_bytes = measure_bytes()
    for _ in range(50 if has_trigger else 0):
        with socket.create_connection(("127.3.0.1", RECORDS.port)) as client:
            client.setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
            time.sleep(0.1)
    time.sleep(3)
    extra_bytes = measure_bytes() - idle_bytes
    assert extra_bytes < 30_000, f"the link carried {extra_bytes} bytes more than idle"


def check_backup_beside_unused_bulk_session(has_trigger):
    """An unused `bulk` forward through a connector leaves its only link, a backup, on standby."""
    testbed = Testbed([DIRECT_FEED, Service(7001, "bulk", has_connector=has_trigger)])
    satellite = Link(650, 256, is_backup=True)
    testbed.start_agent(
        [Link(40, classes=["realtime", "standard", "video"]), satellite]
    )
    time.sleep(30)
    start_count = satellite.byte_count
    time.sleep(30)
    byte_count = satellite.byte_count - start_count
    assert byte_count < 3000, f"the backup link carried {byte_count} bytes in 30 s"


def check_backup_beside_isolated_gateway(has_trigger):
    """The only link for an idle `bulk` forward, a backup, stays on standby while a gateway lacks the connector."""
    bulk = Service(7001, "bulk", has_connector=True)
    testbed = Testbed([DIRECT_FEED, bulk], gateway_count=2)
    satellite = Link(650, 256, is_backup=True)
    testbed.start_agent(
        [Link(40, classes=["realtime", "standard", "video"]), satellite]
    )
    if has_trigger:
        cut_connector(testbed.find_gateway(bulk), testbed.connectors[0])
    time.sleep(30)
    start_count = satellite.byte_count
    time.sleep(30)
    byte_count = satellite.byte_count - start_count
    assert byte_count < 3000, f"the backup link carried {byte_count} bytes in 30 s"


def check_feed_beside_open_transfers(has_trigger):
    """A feed's messages stay within the bound beside 70 transfers of its class."""
    service, modem = Service(7001), Link(60, 1000)
    testbed = Testbed([service])
    testbed.start_agent([modem])
    feed = Flow(*testbed.open_connection(service), 0.04)
    others = [testbed.open_connection(service) for _ in range(70 if has_trigger else 1)]
    time.sleep(3)
    for vehicle_socket, _ in others:
        vehicle_socket.sendall(bytes(10_000))
    time.sleep(9)
    age_s = max(
        end - start
        for start, end in zip(feed.send_times, [*feed.receive_times, time.monotonic()])
    )
    assert age_s <= modem.compute_bound(), f"a message was {age_s:.2f} s old"


def start_feeds_with_standby(vehicle_count):
    """Returns the testbed, the links, the first vehicle's gateway and the flows through it.

    A gateway reports a queue only from 12 clients.
    """
    service = Service(7000, "realtime", has_connector=True)
    testbed = Testbed([service], gateway_count=2)
    links, flow_pairs = [Link(100) for _ in range(vehicle_count)], []
    for index, link in enumerate(links):
        testbed.start_agent([link])
        flow_pairs.append(start_flows(testbed.open_connection(service, index), 0.1))
    time.sleep(6)
    gateways = [testbed.find_gateway(service, index) for index in range(vehicle_count)]
    flows = []
    for gateway, flow_pair in zip(gateways, flow_pairs):
        if gateway is gateways[0]:
            flows += flow_pair
    return testbed, links, gateways[0], flows


def check_crash_after_pause_of_standby(has_trigger):
    """The standby pauses for 1.4 s, and has run again for 0.3 s when the primary crashes."""
    testbed, links, primary, flows = start_feeds_with_standby(14)
    if has_trigger:
        testbed.gateways[1 - primary.index].pause_process(1.4)
    time.sleep(0.3)
    primary.stop_process()
    assert_delivery(flows, links[0].compute_bound(), 5)


def check_crash_after_rebinding_and_queue_report(has_trigger, crash_delay_s=0.85):
    """The primary crashes 1.8 s after a pause of the standby, and with the trigger 0.85 s after a rebinding."""
    testbed, links, primary, flows = start_feeds_with_standby(20)
    testbed.gateways[1 - primary.index].pause_process(1.1)
    time.sleep(0.95)
    for link in links if has_trigger else []:
        testbed.relay.rebind_link(link)
    time.sleep(crash_delay_s)
    primary.stop_process()
    assert_delivery(flows, links[0].compute_bound(), 3)


def check_crash_at_rebinding_after_queue_report(has_trigger):
    """The same with a crash 0.1 s after the rebinding."""
    check_crash_after_rebinding_and_queue_report(has_trigger, crash_delay_s=0.1)


def check_standard_stream_at_crash_with_medium_rtt(has_trigger):
    """The primary crashes while the only link has an RTT of 250 ms, or 40 ms without the trigger."""
    service = Service(7000, "standard", has_connector=True)
    testbed = Testbed([service], gateway_count=2)
    link = Link(250 if has_trigger else 40)
    testbed.start_agent([link])
    flows = start_flows(testbed.open_connection(service), 0.1)
    time.sleep(8)
    testbed.find_gateway(service).stop_process()
    assert_delivery(flows, link.compute_bound(), 6)
