"""Congestion control and the choice of links, without any failure."""

import socket
import statistics
import time

from checks.emulator import EmulatedLink, Emulator
from checks.measurements import Transfer, measure_ages
from flows import Flow, bind_udp_socket, start_thread
from relay import GATEWAY_PORT
from testbed import Daemon, Service, Testbed, require_condition

FEED = Service(7000, "realtime", has_connector=True)
RECORDS = Service(7001, has_connector=True)
ARCHIVE = Service(7002, "bulk", has_connector=True)


def set_link_costs(agent: Daemon, costs: list[int]) -> None:
    for entry, cost in zip(agent.config["links"], costs, strict=True):
        entry["cost"] = cost


def check_feed_beside_download_on_slow_uplink(has_trigger: bool) -> None:
    """A feed of 80 kbit/s stays within the bound on 192 kbit/s up, while `bulk` downloads at 50 Mbit/s."""
    testbed = Testbed([FEED, ARCHIVE], gateway_count=2, relay_class=Emulator)
    link = EmulatedLink(
        60, 50_000, loss_probability=0.01, parameters={"uplink_kbit_s": 192}
    )
    testbed.relay.start_processes([testbed.create_agent([link])])
    feed = Flow(*testbed.open_connection(FEED), interval_s=0.02)
    time.sleep(3)
    if has_trigger:
        Transfer(*reversed(testbed.open_connection(ARCHIVE)))
    age_s = max(measure_ages(feed, 40))
    assert age_s <= link.compute_bound(), f"a message was {age_s:.1f} s old"


def echo_datagrams(udp_socket: socket.socket) -> None:
    while True:
        udp_socket.sendto(*udp_socket.recvfrom(2000))


def keep_bytes_in_flight(udp_socket: socket.socket, byte_count: int) -> None:
    """Sends a datagram for each that returns, as a window-limited upload does."""
    for _ in range(byte_count // 1200):
        udp_socket.send(bytes(1200))
        time.sleep(0.001)
    while True:
        udp_socket.send(udp_socket.recv(2000))


def check_standard_beside_queue_on_cheapest_link(has_trigger: bool) -> None:
    """`standard` takes an idle, more expensive link while another host keeps a queue of 2 s on the cheapest."""
    testbed = Testbed([RECORDS], relay_class=Emulator)
    queue = {"uplink_kbit_s": 2000, "uplink_queue_bytes": 4_000_000}
    wifi = EmulatedLink(15, 20_000, parameters=queue)
    agent = testbed.create_agent([wifi, EmulatedLink(50)])
    set_link_costs(agent, [0, 1 if has_trigger else 0])
    # The other host's server takes the address of a second gateway.
    testbed.relay.add_route(1)
    start_thread(echo_datagrams, bind_udp_socket(("127.2.0.2", GATEWAY_PORT)))
    testbed.relay.start_processes([agent])
    flow = Flow(*testbed.open_connection(RECORDS), interval_s=0.02)
    time.sleep(3)
    other_host = bind_udp_socket((wifi.address, 0))
    other_host.connect(("127.1.0.2", GATEWAY_PORT))
    start_thread(keep_bytes_in_flight, other_host, 500_000)
    time.sleep(30)
    age_s = statistics.median(measure_ages(flow, 20))
    assert age_s <= 0.75, f"the median age is {age_s:.2f} s; expected about 0.25 s"


def check_upload_rate_with_jitter(has_trigger: bool) -> None:
    """An upload gets at least 3 of a lossless link's 10 Mbit/s if its RTT varies between 50 and 250 ms."""
    testbed = Testbed([ARCHIVE], relay_class=Emulator)
    link = EmulatedLink(50, parameters={"jitter_ms": 200 if has_trigger else 50})
    testbed.relay.start_processes([testbed.create_agent([link])])
    upload = Transfer(*testbed.open_connection(ARCHIVE))
    time.sleep(15)
    rate_mbit_s = upload.measure_rate_mbit_s(20)
    assert rate_mbit_s >= 3, f"the upload had {rate_mbit_s:.2f} Mbit/s"


def check_upload_after_longer_route_of_all_vehicles(has_trigger: bool) -> None:
    """An upload gets at least 2 of 10 Mbit/s after the RTT of an idle gateway's 40 vehicles has risen by 200 ms."""
    feed, archive = Service(7000, "realtime"), Service(7001, "bulk")
    testbed = Testbed([feed, archive], relay_class=Emulator)
    links = [EmulatedLink(50, parameters={"jitter_ms": 10}) for _ in range(40)]
    testbed.relay.start_processes([testbed.create_agent([link]) for link in links])
    for agent in testbed.agents:
        Flow(*testbed.open_connection(feed, agent.index), interval_s=0.1)
    time.sleep(5)
    for link in links if has_trigger else links[:1]:
        testbed.relay.set_rtt(link, 250)
    time.sleep(2)
    upload = Transfer(*testbed.open_connection(archive))
    time.sleep(6)
    rate_mbit_s = upload.measure_rate_mbit_s(12)
    assert rate_mbit_s >= 2, f"the upload had {rate_mbit_s:.2f} Mbit/s"


def check_bulk_beside_lossy_cheapest_link(has_trigger: bool) -> None:
    """`bulk` stays on the cheapest link if that has an RTT of 150 ms and 3% loss."""
    testbed = Testbed([ARCHIVE], relay_class=Emulator)
    cheapest = EmulatedLink(150 if has_trigger else 50, 1000, loss_probability=0.03)
    agent = testbed.create_agent([cheapest, EmulatedLink(50, 20_000)])
    set_link_costs(agent, [0, 1])
    testbed.relay.start_processes([agent])
    Transfer(*testbed.open_connection(ARCHIVE))

    def list_used_bytes() -> list[int]:
        status = require_condition(agent.get_status, f"status of {agent.name}")
        return [link["billing"]["used_bytes"] for link in status["links"]]

    time.sleep(8)
    start_counts = list_used_bytes()
    time.sleep(40)
    counts = [end - start for start, end in zip(start_counts, list_used_bytes())]
    assert counts[1] <= 0.08 * sum(counts), (
        f"the more expensive link carried {counts[1]} of {sum(counts)} bytes"
    )
