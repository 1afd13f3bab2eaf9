"""The spool's retained files."""

import os
import time
from pathlib import Path

from flows import wait_until
from testbed import Service, Testbed, require_condition, run_shell


def verify_undeletable_file(
    has_trigger: bool, fault_command: str, repair_command: str
) -> None:
    """An expired file is not hashed repeatedly after `fault_command`, and is deleted after `repair_command`."""
    agent, size = Testbed([]).create_agent(), 16 << 20
    path = Path("agent-0.spool/video")
    run_shell(
        "truncate -s 300M image; mkfs.ext4 -q image; mount -o loop image agent-0.spool"
    )
    agent.start_process()
    path.write_bytes(bytes(size))
    require_condition(lambda: not path.exists(), "receipt")
    agent.stop_process()
    if has_trigger:
        run_shell(fault_command)
    agent.config["spool_retention_s"] = 0
    agent.start_process()
    time.sleep(25)
    byte_count = int(Path(f"/proc/{agent.process.pid}/io").read_text().split()[1])
    assert byte_count < 2 * size, f"the agent has read {byte_count} bytes"
    run_shell(repair_command)
    assert wait_until(lambda: not any(path.parent.glob(".trenza-sent/*")), 60)


def check_retained_file_on_read_only_disk(has_trigger: bool) -> None:
    """An expired file on a read-only disk is not hashed repeatedly."""
    command = "mount -o remount,{} agent-0.spool"
    verify_undeletable_file(has_trigger, command.format("ro"), command.format("rw"))


def check_retained_file_in_immutable_directory(has_trigger: bool) -> None:
    """An expired file that the agent may not delete is not hashed repeatedly."""
    command = "chattr {} agent-0.spool/.trenza-sent"
    verify_undeletable_file(has_trigger, command.format("+i"), command.format("-i"))


def check_late_write_to_large_spool_file(has_trigger):
    """A write whose `open` ends 2 s after the receipt is saved, if the file takes 4% of an empty disk."""
    testbed, length = Testbed([Service(7002)]), (20 if has_trigger else 10) << 20
    agent = testbed.create_agent()
    spool = Path(agent.config["spool_directory"])
    run_shell(f"mount -t tmpfs -o size=512m spool {spool}")
    agent.start_process()
    (spool / ".video").write_bytes(os.urandom(length))
    # Like an `open` that has resolved its path, this descriptor holds the inode and breaks no lease.
    descriptor = os.open(spool / ".video", os.O_PATH)
    (spool / ".video").rename(spool / "video")
    require_condition(lambda: not (spool / "video").exists(), "receipt")
    time.sleep(2)
    with open(f"/proc/self/fd/{descriptor}", "ab") as file:
        file.write(b"late")

    def is_saved():
        paths = Path("store", agent.name).iterdir()
        return any(path.stat().st_size == length + 4 for path in paths)

    assert wait_until(is_saved, 30), "the late write is lost"


def check_write_after_spool_retention(has_trigger: bool) -> None:
    """A write is saved although its `open` has lasted longer than the file's retention."""
    Testbed([]).start_agent(spool_retention_s=1 if has_trigger else 300)
    spool = Path("agent-0.spool")
    (spool / ".video").write_bytes(b"early")
    # Like an `open` that has resolved its path, this descriptor holds the inode and breaks no lease.
    descriptor = os.open(spool / ".video", os.O_PATH)
    (spool / ".video").rename(spool / "video")
    require_condition(lambda: not (spool / "video").exists(), "receipt")
    # A fix may keep the file, so the end of this wait is no failure.
    wait_until(lambda: os.fstat(descriptor).st_nlink == 0, 60 if has_trigger else 2)
    with open(f"/proc/self/fd/{descriptor}", "ab") as file:
        file.write(b" and late")

    def is_saved() -> bool:
        paths = Path("store/agent-0").iterdir()
        return any(path.read_bytes() == b"early and late" for path in paths)

    assert wait_until(is_saved, 15), "the late write is lost"
