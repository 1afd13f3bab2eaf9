"""Uploads to gateways that do not share a store."""

import os
from pathlib import Path

from relay import Link
from testbed import Daemon, Testbed, require_condition

FILE_LENGTH = 12_000_000


def count_written_bytes(gateway: Daemon) -> int:
    counters = Path(f"/proc/{gateway.process.pid}/io").read_text()
    return int(counters.partition("wchar:")[2].split()[0])


def check_upload_at_gateway_pause_with_separate_stores(has_trigger: bool) -> None:
    """An upload sends its saved parts only once, although its gateway pauses for 20 s. Without the trigger, the gateways share a store."""
    testbed, link = Testbed([], gateway_count=2, is_started=False), Link(30, 6000)
    for gateway in testbed.gateways:
        store = f"store-{gateway.index if has_trigger else 0}"
        Path(store, ".trenza").mkdir(parents=True, exist_ok=True)
        gateway.config["upload_store"] = store
        gateway.start_process()
    testbed.start_agent([link])
    Path("video.ts").write_bytes(os.urandom(FILE_LENGTH))
    Path("video.ts").rename("agent-0.spool/video.ts")
    require_condition(lambda: link.byte_count > 0.7 * FILE_LENGTH, "partial upload")
    max(testbed.gateways, key=count_written_bytes).pause_process(20)
    require_condition(
        lambda: any(Path().glob("store-*/agent-0/video.ts")), "saved file"
    )
    ratio = link.byte_count / FILE_LENGTH
    assert ratio < 1.4, f"the link has carried {ratio:.2f} times the file"
