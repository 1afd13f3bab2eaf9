"""The open bugs of the README's "Known issues". Each entry asserts the right behaviour, and is expected to fail.

Run after `cargo test --workspace`: pytest tests/known_issues -n 32 -m "not exclusive"
TRENZA and TRENZA_LAB name other executables than those in target/debug.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from exit_codes import KNOWN_FAILURE_CODE, NO_RESULT_CODE

DIRECTORY = Path(__file__).resolve().parent
MEMORY_BYTES = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
HAS_NAMESPACES = (
    subprocess.run(
        ["unshare", "--net", "--mount", "true"], capture_output=True, check=False
    ).returncode
    == 0
)

NEEDS_ROOT = pytest.mark.skipif(not HAS_NAMESPACES, reason="needs root")
NEEDS_LOOP_DEVICE = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="needs a loop device"
)
NEEDS_RELEASE = pytest.mark.skipif(
    "TRENZA_RELEASED" not in os.environ,
    reason="needs TRENZA_RELEASED, the absolute path of commit 6fe6360's executable",
)
NEEDS_WHOLE_MACHINE = [
    NEEDS_ROOT,
    pytest.mark.exclusive,
    pytest.mark.skipif(
        len(os.sched_getaffinity(0)) < 32
        or MEMORY_BYTES < 32 << 30
        or not os.access("/dev/net/tun", os.W_OK),
        reason="needs 32 cores, 32 GiB and /dev/net/tun",
    ),
]


def create_entry(name, command, reason, strict=False, marks=()):
    xfail = pytest.mark.xfail(reason=reason, raises=AssertionError, strict=strict)
    return pytest.param(command.split(), id=name, marks=[xfail, *marks])


def create_check(function, reason, strict=False, marks=()):
    """`strict` is for a bug that follows from logic, and does not depend on timing."""
    return create_entry(
        function.partition(".check_")[2],
        f"run_check.py {function}",
        reason,
        strict,
        [NEEDS_ROOT, *marks],
    )


def create_lab_run(name, arguments, reason, strict=False, marks=()):
    """Any change of packets can make a seed pass, so a run of few seeds is not `strict`."""
    return create_entry(name, f"run_lab.py {arguments}", reason, strict, marks)


# fmt: off
KNOWN_ISSUES = [
    pytest.param(["run_check.py", "forwarding.check_pause_during_udp_open"], id="pause_during_udp_open", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "uploads.check_wrong_bind_mount_on_one_node"], id="wrong_bind_mount_on_one_node", marks=NEEDS_ROOT),
    create_check("uploads.check_power_loss_after_reopening", "the file returns to its logged version", marks=[NEEDS_LOOP_DEVICE]),
    create_check("uploads.check_exit_with_frozen_store", "a blocked thread outlives SIGKILL", marks=[NEEDS_LOOP_DEVICE]),
    create_check("uploads.check_store_filled_by_one_file", "a vehicle without files may send any that fits", strict=True),
    create_check("uploads.check_memory_with_large_backlog", "the program and its records of files have grown"),
    create_check("credentials.check_expired_gateway_with_unset_clock", "the gateway's stated time is trusted", strict=True),
    create_check("credentials.check_dial_to_address_from_vehicle", "gateways learn their peers from vehicles", strict=True),
    create_check("credentials.check_shared_certificate_without_coverage", "the silent process is taken for dead"),
    create_check("forwarding.check_udp_port_reuse_after_silence", "a silent port looks unused", strict=True),
    create_check("forwarding.check_connector_behind_rejecting_filter", "the filter looks like a crash"),
    create_check("forwarding.check_readiness_with_hung_remote_service", "the service's kernel acknowledges"),
    create_check("forwarding.check_readiness_with_hung_remote_udp_service", "services give no receipts", strict=True),
    create_check("forwarding.check_connection_burst_to_distant_service", "the full accept queue drops the last ACK of a handshake"),
    pytest.param(["run_check.py", "forwarding.check_connection_burst_to_two_addresses"], id="connection_burst_to_two_addresses", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "forwarding.check_connection_bursts_of_two_outages"], id="connection_bursts_of_two_outages", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "forwarding.check_failover_from_overloaded_service"], id="failover_from_overloaded_service", marks=NEEDS_ROOT),
    create_check("forwarding.check_long_connection_burst", "the burst looks like an overload"),
    create_check("forwarding.check_burst_rate_with_two_addresses", "one attempt is repeated at a time"),
    create_check("forwarding.check_feed_beside_another_vehicles_burst", "a dropped attempt is first repeated after 0.8 s"),
    pytest.param(["run_check.py", "forwarding.check_no_loss_beside_another_vehicles_burst"], id="no_loss_beside_another_vehicles_burst", marks=NEEDS_ROOT),
    create_check("forwarding.check_feed_loses_nothing_beside_other_backlogs", "the feed's queue grows while the backlogs shrink"),
    create_check("forwarding.check_outage_backlog_on_slow_link", "the slowly arriving backlog may look like an overload"),
    create_check("forwarding.check_burst_with_one_hung_address", "an attempt to the hung address holds the vehicle's permit"),
    create_check("forwarding.check_failover_from_overload_with_batches", "the queue shrinks between batches"),
    create_check("forwarding.check_response_before_reset", "a busy host can delay the response beyond its reset"),
    create_check("forwarding.check_realtime_response_before_reset", "a reset after a forwarded FIN is not delayed"),
    create_check("forwarding.check_response_after_client_half_close", "a busy host can delay the response beyond its reset"),
    create_check("forwarding.check_realtime_response_after_client_half_close", "a reset after a forwarded FIN is not delayed"),
    create_check("forwarding.check_udp_flow_on_silent_address", "the flow is taken for a one-way flow", strict=True),
    create_check("status.check_readiness_after_one_reconnect", "two unread requests look like a hung service", strict=True),
    pytest.param(["run_check.py", "status.check_readiness_with_hung_service_and_longer_retry"], id="readiness_with_hung_service_and_longer_retry", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "status.check_readiness_with_rejecting_service"], id="readiness_with_rejecting_service", marks=NEEDS_ROOT),
    create_check("status.check_every_status_with_rejecting_service", "the client's FIN can precede the reset"),
    pytest.param(["run_check.py", "status.check_readiness_with_rejecting_service_and_closed_client"], id="readiness_with_rejecting_service_and_closed_client", marks=NEEDS_ROOT),
    create_check("status.check_readiness_with_rejecting_service_and_half_closed_client", "both FINs can precede the reset"),
    pytest.param(["run_check.py", "status.check_status_of_timely_udp_bursts"], id="status_of_timely_udp_bursts", marks=NEEDS_ROOT),
    create_check("resets.check_new_node_id_in_copied_directory", "the original may be alive"),
    create_check("resets.check_crash_without_return", "the silence is taken for an outage", strict=True),
    create_check("resets.check_reset_to_released_peer_during_drain", "the released end needs a new attachment", marks=[NEEDS_RELEASE]),
    pytest.param(["run_check.py", "stalls.check_idle_stream_after_loss_of_connector"], id="idle_stream_after_loss_of_connector", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "stalls.check_uplink_beside_backlog_of_replies"], id="uplink_beside_backlog_of_replies", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "stalls.check_aborts_of_a_barred_class"], id="aborts_of_a_barred_class", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "stalls.check_backup_beside_unused_bulk_session"], id="backup_beside_unused_bulk_session", marks=NEEDS_ROOT),
    create_check("stalls.check_idle_stream_at_loss_of_connector", "the move waits until a pause is ruled out"),
    create_check("stalls.check_idle_stream_after_two_losses_of_connector", "the stream waits for the gateway's timeout"),
    pytest.param(["run_check.py", "stalls.check_failover_after_connector_outage"], id="failover_after_connector_outage", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "stalls.check_crash_of_the_standbys_gateway"], id="crash_of_the_standbys_gateway", marks=NEEDS_ROOT),
    pytest.param(["run_check.py", "stalls.check_return_to_a_restarted_gateway"], id="return_to_a_restarted_gateway", marks=NEEDS_ROOT),
    create_check("stalls.check_failover_after_connector_outage_and_two_losses", "the move waits for the backoff of earlier refusals"),
    create_check("stalls.check_second_connector_outage", "the backoff of the first outage still applies"),
    create_check("stalls.check_idle_stream_after_failed_probe", "a failed probe of the standby is not repeated"),
    create_check("stalls.check_idle_stream_at_gateway_crash", "the stream waits for the verdict"),
    create_check("stalls.check_crash_after_pause_of_standby", "the standby's queue report may defer the hedge"),
    create_check("stalls.check_crash_after_rebinding_and_queue_report", "the standby may learn of the rebinding too late"),
    create_check("stalls.check_standard_stream_at_crash_with_medium_rtt", "the move takes longer than the bound"),
    create_check("stalls.check_direct_flow_at_uplink_cut", "the flow waits for the verdict"),
    create_check("stalls.check_direct_flow_with_links_to_different_gateways", "the flow waits for the verdict"),
    create_check("stalls.check_backup_beside_isolated_gateway", "the backup link does not return to standby"),
    create_check("stalls.check_feed_beside_open_transfers", "a feed with a backlog waits like a transfer"),
    create_check("stalls.check_gateway_crash_on_satellite", "the verdict and the handshake take too many round trips"),
    create_check("stalls.check_class_failover_on_satellite", "the verdict on a live gateway takes twice as long"),
    create_check("stalls.check_video_with_repeated_pauses", "the links stop at their acknowledgment timeout"),
    create_entry("slow_link_failure_with_noq", "run_cargo.py interop noq_tests::known_issue_feed_continues_after_the_failure_of_a_slow_link a gap of", "a noq client may answer too late to keep its path"),
    create_lab_run("weakening_link", "explore 20089054 20005102 20069338", "stalls when a link's rate or RTT changes"),
    create_lab_run("crash_or_partition", "explore 20084182 20031185", "stalls after a crash or a partition"),
    create_lab_run("outages_and_rebindings", "explore 20089500 20030322", "stalls after outages and rebindings"),
    create_lab_run("other_random_schedules", "explore 752002222 752000569 752003051 752003077 790004588 790005946 790008428", "stalls in schedules that are not classified"),
    create_lab_run("feed_backlog_beside_many_flows", "explore 782003311", "the feed has not caught up when the run ends"),
    create_lab_run("gateway_fault_on_long_link", "explore 20060791 784019091", "the vehicle lacks a gateway for 20 s"),
    create_lab_run("many_dials_on_slow_link", "explore 8067711 8083119 8097849", "75 dials take over 30 s"),
    create_lab_run("challenges_released_by_a_stall", "simulate regressions/challenges_released_by_a_stall 78 90", "stalls on some seeds"),
    create_lab_run("announcement_seen_as_a_copy", "simulate regressions/announcement_seen_as_a_copy 60", "stalls on some seeds"),
    create_lab_run("handshakes_beside_a_feed", "simulate regressions/handshakes_beside_a_feed 75 84 99 164 195 197 262 305 317 472 599 695", "stalls on some seeds"),
    create_lab_run("uploads_after_gateway_faults", "programs ../crates/trenza-lab/tests/gateway_faults 3", "uploads resume late on a busy host"),
    create_lab_run("cell_rate_fall", "simulate regressions/cell_rate_fall 21", "stalls on some seeds"),
    create_lab_run("pause_behind_a_packet_limit", "simulate regressions/pause_behind_a_packet_limit 7001 1 2", "status flows stall", strict=True),
    create_lab_run("node_added_beside_a_full_one", "simulate regressions/node_added_beside_a_full_one 7001 1 2", "status flows stall", strict=True),
    create_lab_run("nat_reboot_at_full_size", "tun nat_reboot 1", "the run saturates the machine", marks=NEEDS_WHOLE_MACHINE),
]
# fmt: on


@pytest.mark.parametrize("command", KNOWN_ISSUES)
def test_known_issue(command):
    script, *arguments = command
    result = subprocess.run(
        [sys.executable, DIRECTORY / script, *arguments],
        cwd=DIRECTORY.parents[1],
        stdin=subprocess.DEVNULL,
        check=False,
    )
    if result.returncode == NO_RESULT_CODE:
        pytest.skip(f"{command} was killed before it had a result")
    if result.returncode not in (0, KNOWN_FAILURE_CODE):
        raise RuntimeError(
            f"the set-up of {command} failed with exit code {result.returncode}"
        )
    assert result.returncode == 0
