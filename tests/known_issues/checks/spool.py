"""The spool's retained files."""

import time
from pathlib import Path

from flows import wait_until
from testbed import Testbed, require_condition, run_shell


def check_retained_file_on_read_only_disk(has_trigger: bool) -> None:
    """An expired file is not hashed repeatedly on a read-only disk, and is deleted once that is writable."""
    agent, size = Testbed([]).create_agent(), 16 << 20
    path = Path("agent-0.spool/video")
    run_shell("mount -t tmpfs -o size=1g disk agent-0.spool")
    agent.start_process()
    path.write_bytes(bytes(size))
    require_condition(lambda: not path.exists(), "receipt")
    agent.stop_process()
    if has_trigger:
        run_shell("mount -o remount,ro agent-0.spool")
    agent.config["spool_retention_s"] = 0
    agent.start_process()
    time.sleep(25)
    byte_count = int(Path(f"/proc/{agent.process.pid}/io").read_text().split()[1])
    assert byte_count < 2 * size, f"the agent has read {byte_count} bytes"
    run_shell("mount -o remount,rw agent-0.spool")
    assert wait_until(lambda: not any(path.parent.glob(".trenza-sent/*")), 60)
