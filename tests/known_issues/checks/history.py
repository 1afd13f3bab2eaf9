"""The causes and times of a vehicle's events."""

import json
import signal
import subprocess
import time
from typing import Any

from checks.credentials import create_clock_prefix
from flows import start_flows
from relay import Link
from testbed import TRENZA, Daemon, Service, Testbed, require_condition

FEED = Service(7000, "realtime", has_connector=True)


def list_events(agent: Daemon, event_type: str) -> list[dict[str, Any]]:
    command = [TRENZA, "events", "--json", "--config", f"{agent.name}.toml"]
    output = subprocess.run(command, capture_output=True, check=False).stdout
    return [each for each in json.loads(output or "[]") if each["type"] == event_type]


def require_long_stall(agent: Daemon) -> dict[str, Any]:
    """Returns the first stall that has ended after at least 5 s. A busy host adds shorter ones."""

    def find_stall() -> dict[str, Any] | None:
        for stall in list_events(agent, "stall"):
            if stall["has_ended"] and stall["duration_ms"] >= 5000:
                return stall
        return None

    stall: dict[str, Any] = require_condition(find_stall, "event of the stall", 0.5)
    return stall


def check_stall_cause_with_all_gateways_paused(has_trigger: bool) -> None:
    """A stall has the cause `no_link` only if the link has failed, not if both gateways have."""
    testbed, link = Testbed([FEED], gateway_count=2), Link(40)
    agent = testbed.start_agent([link])
    start_flows(testbed.open_connection(FEED))
    time.sleep(3)
    link.is_blocked = not has_trigger
    for gateway in testbed.gateways if has_trigger else []:
        gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(8)
    link.is_blocked = False
    for gateway in testbed.gateways:
        gateway.process.send_signal(signal.SIGCONT)
    cause = require_long_stall(agent)["cause"]
    assert cause == ("gateway" if has_trigger else "no_link"), f"the cause is {cause}"


def check_event_time_with_wrong_gateway_clock(has_trigger: bool) -> None:
    """A vehicle with a correct clock lists a stall at its time, although its gateway's clock is two days ahead."""
    testbed, link = Testbed([FEED], is_started=False), Link(40)
    testbed.gateways[0].prefix = create_clock_prefix(2 if has_trigger else 0)
    for daemon in testbed.connectors + testbed.gateways:
        daemon.start_process()
    agent = testbed.start_agent([link])
    start_flows(testbed.open_connection(FEED))
    time.sleep(3)
    link.is_blocked, start_time = True, time.time()
    time.sleep(8)
    link.is_blocked = False
    error_s = require_long_stall(agent)["time_ms"] / 1000 - start_time
    assert abs(error_s) < 3600, f"the stall's time is wrong by {error_s:.0f} s"
