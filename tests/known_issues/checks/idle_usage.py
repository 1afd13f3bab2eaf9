"""The data that an idle vehicle's two modems carry."""

import signal
import time

from checks.congestion import FEED, RECORDS, set_link_costs
from checks.emulator import connect_agents
from relay import Link
from testbed import Service, Testbed, require_condition

MONTH_S = 30 * 86_400


def measure_monthly_usage_mb(links: list[Link], duration_s: float) -> float:
    start_count = sum(link.byte_count for link in links)
    time.sleep(duration_s)
    byte_count = sum(link.byte_count for link in links) - start_count
    return byte_count * MONTH_S / duration_s / 1e6


def check_idle_usage_with_link_costs(has_trigger: bool) -> None:
    """Two idle modems carry under 800 MB a month if the links have costs. Dormancy begins after 120 s."""
    testbed, modems = Testbed([FEED, RECORDS], gateway_count=3), [Link(40), Link(60)]
    satellite = Link(650, is_backup=True, classes=["realtime"])
    absent_wifi = Link(10, address="10.0.0.1")
    agent = testbed.create_agent([absent_wifi, *modems, satellite])
    agent.config["links"][0]["optional"] = True
    if has_trigger:
        set_link_costs(agent, [0, 1, 1, 50])
    connect_agents([agent])
    time.sleep(125)
    usage_mb = measure_monthly_usage_mb(modems, 40)
    assert usage_mb <= 800, f"the modems carry {usage_mb:.0f} MB a month"


def check_idle_usage_with_dead_gateway(has_trigger: bool) -> None:
    """Two idle modems carry under 1,400 MB a month after the primary gateway's crash. Before dormancy, 900 MB are normal."""
    testbed, modems = Testbed([FEED, RECORDS], gateway_count=3), [Link(40), Link(60)]
    testbed.start_agent(modems)
    primary = testbed.rank_gateways()[0]
    if has_trigger:
        primary.stop_process()
    time.sleep(35)
    usage_mb = measure_monthly_usage_mb(modems, 30)
    assert usage_mb <= 1400, f"the modems carry {usage_mb:.0f} MB a month"


def check_idle_usage_on_lossy_satellite(has_trigger: bool) -> None:
    """Lost probes cause no handshakes, so a satellite link alone carries under 2,300 MB a month. Without loss, 700 MB are normal."""
    testbed, modem = Testbed([FEED, RECORDS], gateway_count=4), Link(40)
    satellite = Link(650, is_backup=True)
    testbed.start_agent([modem, satellite])
    time.sleep(10)
    modem.is_blocked, satellite.loss_probability = True, 0.05 * has_trigger
    time.sleep(15)
    usage_mb = measure_monthly_usage_mb([satellite], 120)
    assert usage_mb <= 2300, f"the satellite link carries {usage_mb:.0f} MB a month"


def measure_usage_after_return_mb(modems: list[Link], has_connection: bool) -> float:
    """With `has_connection`, a direct connection stays on the gateway that the vehicle has left."""
    service = Service(7000, "realtime")
    testbed = Testbed([service], gateway_count=2)
    testbed.start_agent(modems)
    time.sleep(5)
    preferred = testbed.find_gateway(service)
    preferred.stop_process(signal.SIGTERM)
    require_condition(
        lambda: testbed.find_gateway(service) is not preferred, "failover"
    )
    _sockets = testbed.open_connection(service) if has_connection else None
    preferred.start_process()
    require_condition(
        lambda: testbed.find_gateway(service) is preferred, "return of the vehicle", 1
    )
    time.sleep(20)
    return measure_monthly_usage_mb(modems, 30)


def check_idle_usage_with_connection_on_former_gateway(has_trigger: bool) -> None:
    """Two idle modems carry under 1,400 MB a month while a direct connection stays on a gateway that the vehicle has left."""
    usage_mb = measure_usage_after_return_mb([Link(40), Link(60)], has_trigger)
    assert usage_mb <= 1400, f"the modems carry {usage_mb:.0f} MB a month"


def check_idle_usage_of_only_modem_with_former_gateway(has_trigger: bool) -> None:
    """A vehicle's only modem then carries under 1,000 MB a month."""
    usage_mb = measure_usage_after_return_mb([Link(40)], has_trigger)
    assert usage_mb <= 1000, f"the modem carries {usage_mb:.0f} MB a month"
