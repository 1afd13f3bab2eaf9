"""The spool and the store."""

import os
import time
from pathlib import Path

from checks.emulator import EmulatedLink, Emulator
from flows import wait_until
from testbed import Testbed, require_condition, run_shell

SPOOL, SAVED = Path("agent-0.spool"), Path("store/agent-0")


def check_store_filled_by_one_file(has_trigger):
    """One vehicle's only file leaves room for another vehicle's."""
    run_shell("mkdir store; mount -t tmpfs -o size=8m store store")
    testbed = Testbed([])
    testbed.start_agent()
    (SPOOL / "video.ts").write_bytes(os.urandom(7_000_000 if has_trigger else 100_000))
    wait_until((SAVED / "video.ts").exists, 60)
    time.sleep(3)
    testbed.start_agent()
    Path("agent-1.spool/ecg.dcm").write_bytes(os.urandom(3_000_000))
    assert wait_until(Path("store/agent-1/ecg.dcm").exists, 20), (
        "the second vehicle's file is not saved after 20 s"
    )


def check_wrong_bind_mount_on_one_node(has_trigger):
    """One node's bind mount of a backup does not stop the uploads of a node that has the store."""
    testbed = Testbed([], 2, is_started=False)
    run_shell("mkdir view; mount --bind store view")
    testbed.gateways[0].config["upload_store"] = "view"
    for gateway in testbed.gateways:
        gateway.start_process()
    testbed.start_agent(gateways=["127.2.0.2:4433"])
    (SPOOL / "first").write_text("first")
    require_condition((SAVED / "first").exists, "first upload")
    record_path = Path("gateway-0.state/upload-store")
    require_condition(record_path.exists, "first record")
    run_shell("cp -a store backup")
    if has_trigger:
        require_condition(lambda: os.system("umount view") == 0, "unmount")
        run_shell("mount --bind backup view")
        require_condition(
            lambda: "it is a copy" in Path("gateway-0.log").read_text(), "refusal"
        )
    # The other node verifies its store again after this time.
    time.sleep(3)
    (SPOOL / "second").write_text("second")
    assert wait_until((SAVED / "second").exists, 60), "the file is not saved after 60 s"


def mount_disk(mount_point):
    """Mounts an ext4 image without periodic commits. The first call creates it."""
    run_shell(
        f"test -e disk.img || mkfs.ext4 -q disk.img 64M; mkdir -p {mount_point}; mount -o loop,commit=600 disk.img {mount_point}"
    )


def check_exit_with_frozen_store(has_trigger):
    """A gateway that is killed while an upload blocks in its frozen store exits, so that its supervisor restarts it."""
    mount_disk("store")
    testbed = Testbed([])
    gateway = testbed.gateways[0]
    testbed.start_agent()
    (SPOOL / "first.txt").write_text("first")
    require_condition((SAVED / "first.txt").exists, "saved first.txt")
    time.sleep(2)
    run_shell("fsfreeze --freeze store")
    try:
        if has_trigger:
            (SPOOL / "second.txt").write_text("second")
        time.sleep(4)
        gateway.process.kill()
        assert wait_until(lambda: gateway.process.poll() is not None, 10), (
            "the killed gateway has not exited"
        )
    finally:
        run_shell("fsfreeze --unfreeze store")


def check_memory_with_large_backlog(has_trigger):
    """An agent uploads 10,000 spooled files within 32 MiB. Only a release build can pass."""
    run_shell("mkdir store; mount -t tmpfs store store")
    agent = Testbed([]).create_agent()
    run_shell(f"mount -t tmpfs spool {SPOOL}")
    agent.start_process()
    for index in range(10_000 if has_trigger else 10):
        (SPOOL / f"{index}.csv").write_bytes(os.urandom(4096))
    require_condition(lambda: not any(SPOOL.glob("*.csv")), "empty spool", 1)
    status = Path(f"/proc/{agent.process.pid}/status").read_text()
    peak_mib = int(status.partition("VmHWM:")[2].split()[0]) // 1024
    assert peak_mib <= 32, f"the agent took {peak_mib} MiB"


def check_upload_rate_on_long_link(has_trigger: bool) -> None:
    """One file of 96 MiB takes at most 25 s on a link of 100 Mbit/s, with an RTT of 650 ms or 100 ms without the trigger."""
    run_shell("mkdir store; mount -t tmpfs store store")
    testbed = Testbed([], relay_class=Emulator)
    link = EmulatedLink(650 if has_trigger else 100, 100_000)
    testbed.relay.start_processes([testbed.create_agent([link])])
    run_shell(f"truncate -s 96M video.ts; mv video.ts {SPOOL}")
    assert wait_until((SAVED / "video.ts").exists, 25), (
        "the file is not saved after 25 s"
    )
