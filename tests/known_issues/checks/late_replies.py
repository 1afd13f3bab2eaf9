"""A UDP service's reply that outlasts the ownership of its flow's source port."""

import select
import signal

from checks.udp import SERVICE, Address, SmallPool
from testbed import require_condition


def check_udp_reply_after_an_hour(has_trigger: bool) -> None:
    """A vehicle gets no reply to another vehicle's flow that ended over an hour earlier."""
    pool = SmallPool(4)
    gateway = pool.gateways[0]
    gateway.start_process()

    def run_first_vehicle() -> set[Address]:
        addresses = pool.open_flows(0, 0, 4)
        pool.stop_vehicle(0)
        return addresses

    addresses = require_condition(run_first_vehicle, "request of the first vehicle")
    gateway.stop_process(signal.SIGTERM)
    # A time namespace replaces the wait.
    elapsed_s = 3700 if has_trigger else 1800
    gateway.prefix = ["unshare", "--time", "--boottime", str(elapsed_s)]
    gateway.start_process()
    pool.open_flows(1, 0, 4)
    for address in addresses:
        pool.testbed.listeners[SERVICE].sendto(b"for the first vehicle", address)
    receivers = select.select(pool.sources, [], [], 5)[0]
    assert not receivers, "the second vehicle got a reply for the first"
