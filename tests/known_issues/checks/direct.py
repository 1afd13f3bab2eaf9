"""New connections to a service without a connector, while its gateway is silent and has had no verdict."""

import signal
import time
from threading import Timer

from flows import assert_delivery, start_flows, wait_until
from relay import Link
from testbed import Service, Testbed, drop_packets


def check_new_direct_connection_at_uplink_cut(has_trigger: bool) -> None:
    """A connection that has sent nothing takes the standby's gateway within the bound."""
    services = [Service(7000, "realtime"), Service(7001, "standard")]
    testbed, modem = Testbed(services, gateway_count=2), Link(30)
    testbed.start_agent([modem, Link(650, is_backup=True, classes=["realtime"])])
    for service in services:
        start_flows(testbed.open_connection(service))
    time.sleep(3)
    if has_trigger:
        # The gateway's own packets postpone its verdict to over 4 s.
        drop_packets(f"ip daddr 127.2.0.{testbed.find_gateway(services[0]).index + 1}")
    time.sleep(1.5)
    for service in services:
        testbed.assert_new_connection(service, modem.compute_bound())


def check_direct_connections_at_gateway_pause(has_trigger: bool) -> None:
    """A pause resets no connection, moves no new one to a gateway without the service, and moves no forward for good."""
    shared, exclusive = Service(7000), Service(7001)
    testbed = Testbed([shared, exclusive], gateway_count=2)
    testbed.start_agent([Link(30), Link(60)])
    primary = testbed.find_gateway(shared)
    other = testbed.gateways[1 - primary.index]
    other.stop_process()
    other.config["services"] = other.config["services"][:1]
    other.start_process()
    flows = start_flows(testbed.open_connection(shared))
    time.sleep(5)
    if has_trigger:
        primary.process.send_signal(signal.SIGSTOP)
        Timer(1.5, primary.process.send_signal, [signal.SIGCONT]).start()
    time.sleep(0.7)
    for service in (shared, exclusive):
        flows += start_flows(testbed.open_connection(service))
    assert wait_until(lambda: testbed.find_gateway(shared) is primary, 5), (
        "the forward has not returned to its primary gateway"
    )
    # This outlasts the dialer's release of the other gateway's connection.
    assert_delivery(flows, 5, 12)
