"""Certificates, and what their holders can do."""

import subprocess
import time

from flows import assert_delivery, bind_udp_socket, start_flows, wait_until
from relay import Link
from testbed import Service, Testbed, run_cert

FEED = Service(7000, "realtime")


def create_clock_prefix(offset_days):
    """A command prefix that shifts the system clock, without the child process that `faketime` starts."""
    library = subprocess.check_output(
        ["faketime", "-f", "+0", "printenv", "LD_PRELOAD"], text=True
    ).strip()
    return [
        "env",
        f"LD_PRELOAD={library}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        f"FAKETIME={offset_days:+}d",
    ]


def check_expired_gateway_with_unset_clock(has_trigger):
    """A vehicle whose clock is unset refuses a gateway whose certificate expired 270 days ago."""
    run_cert("init", prefix=create_clock_prefix(-400))
    run_cert(
        "issue",
        "--role",
        "vehicle",
        "--name",
        "agent-0",
        prefix=create_clock_prefix(-400),
    )
    run_cert(
        "issue",
        "--role",
        "gateway",
        "--name",
        "gateway.test",
        "--validity-days",
        "30",
        prefix=create_clock_prefix(-300),
    )
    testbed = Testbed([FEED], is_started=False)
    testbed.gateways[0].prefix = create_clock_prefix(-290)
    testbed.gateways[0].start_process()
    agent = testbed.create_agent()
    agent.prefix = create_clock_prefix(-10_000 if has_trigger else 0)
    agent.start_process()
    assert not wait_until(agent.is_connected, 60), (
        "the vehicle has accepted the expired certificate"
    )


def assert_connection_with_offsets(
    vehicle_offset_days: int, list_offset_days: int
) -> None:
    """The gateway's certificate lasts 90 days, and the vehicle's 825."""
    run_cert("init")
    run_cert(
        "issue", "--role", "gateway", "--name", "gateway.test", "--validity-days", "90"
    )
    run_cert("issue", "--role", "vehicle", "--name", "stolen")
    run_cert("revoke", "--name", "stolen", prefix=create_clock_prefix(list_offset_days))
    agent = Testbed([FEED]).create_agent()
    agent.prefix = create_clock_prefix(vehicle_offset_days)
    agent.start_process()
    assert wait_until(agent.is_connected, 30), "the vehicle refuses the gateway"


def check_vehicle_clock_past_gateway_expiry(has_trigger: bool) -> None:
    """A vehicle connects although its clock is ahead, and within its own certificate's validity."""
    assert_connection_with_offsets(120 if has_trigger else 30, 0)


def check_list_dated_past_gateway_expiry(has_trigger: bool) -> None:
    """A vehicle whose clock is unset connects although a clock that was ahead has dated its list."""
    assert_connection_with_offsets(-10_000, 120 if has_trigger else 30)


def check_dial_to_address_from_vehicle(has_trigger):
    """A gateway sends nothing to an address that only a vehicle has named."""
    testbed = Testbed([FEED], peers=None if has_trigger else [])
    other_socket = bind_udp_socket(("127.9.0.1", 5000))
    other_socket.settimeout(1)
    agent = testbed.start_agent(gateways=["127.2.0.1:4433", "127.9.0.1:5000"])
    deadline = time.monotonic() + 40
    while time.monotonic() < deadline:
        try:
            _, source = other_socket.recvfrom(2000)
        except TimeoutError:
            continue
        assert source[0] == agent.config["links"][0]["address"], (
            f"the gateway has sent a datagram from {source}"
        )


def check_shared_certificate_without_coverage(has_trigger):
    """An agent's connections survive an outage in which another agent starts with its certificate."""
    testbed, link = Testbed([FEED]), Link(60)
    testbed.start_agent([link])
    flows = start_flows(testbed.open_connection(FEED))
    time.sleep(2)
    link.is_blocked = True
    testbed.start_agent([Link(60)], "agent-0" if has_trigger else None)
    time.sleep(15)
    link.is_blocked = False
    assert_delivery(flows, link.compute_bound(), 10)
