"""Vehicles whose only working link is a satellite backup."""

import time

from checks.emulator import EmulatedLink, Emulator, format_link_name
from flows import DatagramFlow, is_reset
from relay import Link
from testbed import Service, Testbed

RECORDS = Service(7001, has_connector=True)
MAX_DEADLINE_S = 10


def check_reset_after_agent_restart_on_satellite(has_trigger: bool) -> None:
    """A service gets its reset within 7 s of a crashed agent's restart. Without the trigger, a modem works too."""
    testbed = Testbed([RECORDS], gateway_count=3)
    modem, satellite = Link(40), Link(650, 1000, is_backup=True)
    agent = testbed.start_agent([modem, satellite])
    _vehicle_socket, service_socket = testbed.open_connection(RECORDS)
    modem.is_blocked = has_trigger
    time.sleep(6)
    agent.stop_process()
    agent.spawn_process()
    assert is_reset(service_socket, 7), "no reset within 7 s"


def check_datagram_age_at_stall_of_satellite(has_trigger: bool) -> None:
    """No datagram arrives over three round trips past its deadline, although the link stalls just after an outage."""
    service = Service(7000, "realtime", has_connector=True, protocol="udp")
    testbed = Testbed([service], gateway_count=2, relay_class=Emulator)
    link = EmulatedLink(650, 1000, is_backup=True)
    testbed.relay.start_processes([testbed.create_agent([link])])
    sockets = testbed.open_udp_flow(service)
    flows = [DatagramFlow(*pair, 0.1, 1000) for pair in (sockets, sockets[::-1])]

    def run_command(command: str, duration_s: float) -> None:
        line = f"{command} {format_link_name(link)}"
        print(line, file=testbed.relay.process.stdin, flush=True)
        time.sleep(duration_s)

    # Only some stalls begin with an old datagram in the link's queue.
    for interval_s in (0.8, 1.0, 1.2):
        time.sleep(3)
        run_command("black-hole", 9.5)
        run_command("restore", interval_s)
        run_command("stall" if has_trigger else "restore", 6)
        run_command("restore", 8)
        age_s = max(age_s for flow in flows for age_s in flow.ages_s)
        assert age_s <= MAX_DEADLINE_S + 3 * link.rtt_ms / 1000, (
            f"a datagram was {age_s:.1f} s old, against a deadline of {MAX_DEADLINE_S} s"
        )
