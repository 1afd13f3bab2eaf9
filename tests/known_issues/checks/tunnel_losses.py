"""What the tunnel loses with a connector, or with the state of both of its ends."""

import time

from checks.measurements import DatagramCounter, measure_loss_percent
from checks.tunnel_testbed import (
    REALTIME_PORT,
    TunnelTestbed,
    create_udp_pair,
    require_tunnel_connection,
)
from flows import Flow, start_thread, wait_until
from relay import Link
from testbed import require_condition, run_shell


def assert_downlink_after_restart(testbed: TunnelTestbed, flow: Flow) -> None:
    """Starts the connector and the agent, and sends the second message of `flow`."""
    agent = testbed.agents[0]
    for daemon in [*testbed.connectors, agent]:
        daemon.start_process()
    require_condition(
        lambda: (agent.get_status() or {}).get("tunnel", {}).get("peer_count"),
        "tunnel after the restart",
    )
    testbed.route_to_connector(0)
    flow.send_message()
    assert wait_until(lambda: len(flow.receive_times) == 2, 20), (
        f"the message has not arrived in 20 s; error={flow.error}"
    )


def check_tunnel_downlink_after_loss_of_all_state(has_trigger: bool) -> None:
    """A connection whose device only receives survives a crash of both ends. The trigger empties the agent's state directory."""
    testbed = TunnelTestbed()
    agent = testbed.create_vehicle([Link(30)])
    agent.config["tunnel"]["inbound"] = []
    testbed.start_processes()
    flow = Flow(*reversed(require_tunnel_connection(agent)))
    flow.send_message()
    require_condition(lambda: flow.receive_times, "first message")
    time.sleep(5)
    daemons = [*testbed.connectors, agent]
    for daemon in daemons:
        daemon.stop_process()
    if has_trigger:
        run_shell(f"rm -r {agent.config['state_directory']}")
    assert_downlink_after_restart(testbed, flow)


def check_tunnel_young_connection_after_crash(has_trigger: bool) -> None:
    """The same, with the state directory. The trigger is a crash before the agent's next scan, which runs once a second."""
    testbed = TunnelTestbed()
    agent = testbed.create_vehicle([Link(30)])
    agent.config["tunnel"]["inbound"] = []
    testbed.start_processes()
    time.sleep(3)
    flow = Flow(*reversed(require_tunnel_connection(agent)))
    flow.send_message()
    require_condition(lambda: flow.receive_times, "first message", 0.005)
    time.sleep(0 if has_trigger else 5)
    for daemon in [agent, *testbed.connectors]:
        daemon.stop_process()
    assert_downlink_after_restart(testbed, flow)


def check_tunnel_datagrams_at_silent_connector(has_trigger: bool) -> None:
    """No datagram of a vehicle is lost when one of two connectors hangs. Without the trigger, it only pauses for 0.3 s."""
    testbed = TunnelTestbed(connector_count=2)
    agent = testbed.create_vehicle([Link(30)])
    # The vehicle keeps the only connector that runs at its start.
    standby = testbed.connectors.pop()
    testbed.start_processes()
    counter = DatagramCounter(*create_udp_pair(agent, REALTIME_PORT), 0.02, 200)
    require_condition(lambda: counter.received_indexes, "first datagram")
    standby.start_process()
    time.sleep(8)

    def pause_connector() -> None:
        time.sleep(1)
        testbed.connectors[0].pause_process(60 if has_trigger else 0.3)

    start_thread(pause_connector)
    loss_percent = measure_loss_percent([counter], 5)
    assert loss_percent == 0, f"{loss_percent:.0f}% of the datagrams of 5 s were lost"
