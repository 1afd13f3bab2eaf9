"""A feed depends on no writable disk and no optional system call."""

import os
import subprocess
from pathlib import Path

from flows import assert_delivery, start_flows
from relay import Link
from testbed import (
    SETUP_TIMEOUT_S,
    TRENZA,
    Service,
    Testbed,
    require_condition,
    run_shell,
)

FEEDS = [Service(7000, "realtime"), Service(7001, "realtime", has_connector=True)]
OPTIONAL_CALLS = (
    "fallocate,fstatfs,inotify_init1,madvise,prctl,renameat2,sched_getaffinity,"
    "sched_setaffinity,setpriority,statfs,statx,sync_file_range,syncfs"
)


def create_daemons():
    testbed = Testbed(FEEDS, is_started=False)
    return testbed, [*testbed.connectors, *testbed.gateways, testbed.create_agent()]


def assert_feeds_arrive(testbed, daemons):
    """Starts `daemons` without `trenza status`, which needs a socket in the state directory."""

    def is_listening():
        for daemon in daemons:
            assert daemon.process.poll() is None, Path(f"{daemon.name}.log").read_text()
        return all(
            f"{daemon.role} started" in Path(f"{daemon.name}.log").read_text()
            for daemon in daemons
        )

    for daemon in daemons:
        Path(f"{daemon.name}.log").unlink(missing_ok=True)
        daemon.spawn_process()
    require_condition(is_listening, "start of every process")
    flows = [
        flow for feed in FEEDS for flow in start_flows(testbed.open_connection(feed))
    ]
    assert_delivery(flows, 1, 3)


def mount_state_disk(daemons):
    run_shell("mkdir disk; mount -t tmpfs -o size=8m disk disk")
    for daemon in daemons:
        daemon.config["state_directory"] = f"disk/{daemon.name}"
        daemon.config["qlog_directory"] = f"disk/{daemon.name}/qlog"


def check_read_only_state(has_trigger):
    """Every process restarts once its state directory is read-only."""
    testbed, daemons = create_daemons()
    mount_state_disk(daemons)
    for daemon in daemons:
        daemon.start_process()
        daemon.stop_process()
    if has_trigger:
        run_shell("mount -o remount,ro disk")
    assert_feeds_arrive(testbed, daemons)


def check_first_start_on_read_only_disk(has_trigger):
    """Every process starts although it cannot create its state directory."""
    testbed, daemons = create_daemons()
    mount_state_disk(daemons)
    if has_trigger:
        run_shell("mount -o remount,ro disk")
    assert_feeds_arrive(testbed, daemons)


def check_first_start_on_full_disk(has_trigger):
    """Every process starts although it cannot write its secret."""
    testbed, daemons = create_daemons()
    mount_state_disk(daemons)
    if has_trigger:
        run_shell("fallocate --length 8m disk/filler")
    assert_feeds_arrive(testbed, daemons)


def check_absent_system_calls(has_trigger):
    """Every process carries feeds while each optional system call fails."""
    testbed, daemons = create_daemons()
    for daemon in daemons if has_trigger else []:
        daemon.prefix = [
            "strace",
            "--follow-forks",
            "--seccomp-bpf",
            "--output=/dev/null",
            f"--trace={OPTIONAL_CALLS}",
            f"--inject={OPTIONAL_CALLS}:error=ENOSYS",
        ]
    assert_feeds_arrive(testbed, daemons)


def check_failover_and_upload(has_trigger):
    """A feed keeps the bound and an upload arrives whole, through a link's failure and a gateway's crash."""
    feed, links = FEEDS[1], [Link(40), Link(60)]
    testbed = Testbed([feed], gateway_count=2)
    testbed.start_agent(links)
    flows = start_flows(testbed.open_connection(feed))
    content = os.urandom(8_000_000)
    Path("study.dcm").write_bytes(content)
    sender = subprocess.Popen([TRENZA, "send", "--config", "agent-0.toml", "study.dcm"])
    assert_delivery(flows, links[0].compute_bound(), 2)

    links[0].is_blocked = has_trigger
    assert_delivery(flows, links[1].compute_bound(), 3)
    if has_trigger:
        testbed.find_gateway(feed).stop_process()
    assert_delivery(flows, links[1].compute_bound(), 5)

    assert sender.wait(SETUP_TIMEOUT_S) == 0, "trenza send has failed"
    assert Path("store/agent-0/study.dcm").read_bytes() == content
