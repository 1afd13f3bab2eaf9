"""The placement of the standby connection, and its use by new connections."""

import time

from checks.congestion import FEED
from checks.emulator import connect_agents
from flows import Flow, wait_until
from relay import Link
from testbed import Testbed, cut_connector


def check_new_connections_after_loss_of_connector(has_trigger: bool) -> None:
    """Each new connection arrives within the bound while only the standby gateway reaches the connector."""
    testbed, link = Testbed([FEED], gateway_count=3), Link(30)
    testbed.start_agent([link, Link(60)])
    primary = testbed.rank_gateways()[0]

    def open_connections(duration_s: float, timeout_s: float) -> None:
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            testbed.assert_new_connection(FEED, timeout_s)
            time.sleep(0.2)

    open_connections(3, 30)
    if has_trigger:
        cut_connector(primary, testbed.connectors[0])
    open_connections(3, 30)
    open_connections(9, link.compute_bound())


def check_standby_site_on_backup_links(has_trigger: bool) -> None:
    """Each vehicle's standby is in another site than its primary, also while only backup links work."""
    testbed = Testbed([FEED], gateway_count=4, is_started=False)
    for gateway in testbed.gateways:
        gateway.config["site"] = "ab"[gateway.index % 2]
    for daemon in testbed.connectors + testbed.gateways:
        daemon.start_process()
    # Only some orders of preference begin with both gateways of one site.
    for _ in range(12):
        modems = [Link(rtt_ms, is_backup=has_trigger) for rtt_ms in (40, 60)]
        agent = testbed.create_agent([Link(10, address="10.0.0.1"), *modems])
        agent.config["links"][0]["optional"] = True
    connect_agents(testbed.agents)
    for agent in testbed.agents:
        Flow(*testbed.open_connection(FEED, agent.index), interval_s=0.1)

    def list_vehicles_with_one_site() -> list[str]:
        return [
            agent.name
            for agent in testbed.agents
            if not (status := agent.get_status())
            or len({gateway["site"] for gateway in status["gateways"]} - {None}) < 2
        ]

    assert wait_until(lambda: not list_vehicles_with_one_site(), 45, 2), (
        f"the gateways of {list_vehicles_with_one_site()} are in one site"
    )
