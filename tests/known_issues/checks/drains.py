"""Vehicles that start while their only gateway drains."""

import signal
from pathlib import Path

from testbed import Service, Testbed, require_condition

FEED, RECORDS = Service(7000, "realtime"), Service(7001)


def check_standard_connection_of_vehicle_started_in_drain(has_trigger: bool) -> None:
    """A new vehicle's `standard` connection passes a draining gateway, as its feed does without the trigger."""
    testbed = Testbed([FEED, RECORDS], drain_timeout_s=120)
    [gateway] = testbed.gateways
    testbed.start_agent()
    # This connection keeps the gateway draining.
    _connection = testbed.open_connection(FEED)
    gateway.process.send_signal(signal.SIGTERM)
    log_path = Path("gateway-0.log")
    require_condition(lambda: "draining" in log_path.read_text(), "start of the drain")
    testbed.create_agent().start_process()
    service = RECORDS if has_trigger else FEED
    try:
        testbed.open_connection(service, vehicle_index=1, timeout_s=15)
    except TimeoutError:
        require_condition(lambda: gateway.process.poll() is None, "draining gateway")
        raise AssertionError("no connection has reached the service in 15 s") from None
