"""A quota of CPU time for one gateway, as on a host that is too small for its load."""

import asyncio
import contextlib
from collections.abc import Iterator
from pathlib import Path

from testbed import Daemon

from recorder.record import Overload

CGROUP_ROOT = Path("/sys/fs/cgroup")
# A throttled gateway stops for the rest of a period, so a long one would be a series of pauses. Linux refuses a smaller quota.
MIN_PERIOD_US, MIN_QUOTA_US = 10_000, 1000
MEASUREMENT_S = 5


def read_cpu_time_s(daemon: Daemon) -> float:
    total_ns = 0
    for path in Path(f"/proc/{daemon.process.pid}/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):
            total_ns += int(path.read_text().split()[0])
    return total_ns / 1e9


async def find_busiest_gateway(gateways: list[Daemon]) -> tuple[Daemon, float]:
    """Returns it with the number of cores that it uses."""
    start_times_s = {each: read_cpu_time_s(each) for each in gateways}
    await asyncio.sleep(MEASUREMENT_S)
    core_counts = {
        each: (read_cpu_time_s(each) - start_s) / MEASUREMENT_S
        for each, start_s in start_times_s.items()
    }
    return max(core_counts.items(), key=lambda item: item[1])


@contextlib.contextmanager
def limit_cpu_time(gateway: Daemon, overload: Overload) -> Iterator[None]:
    """Limits `gateway` and its restarts to `overload.core_limit`, and sets `overload.throttled_s` at the end."""
    period_us = max(MIN_PERIOD_US, round(MIN_QUOTA_US / overload.core_limit))
    quota_us = max(MIN_QUOTA_US, round(overload.core_limit * period_us))
    if (CGROUP_ROOT / "cpu/cpu.cfs_quota_us").exists():
        parent = CGROUP_ROOT / "cpu"
        settings = {"cpu.cfs_period_us": period_us, "cpu.cfs_quota_us": quota_us}
    else:
        parent, settings = CGROUP_ROOT, {"cpu.max": f"{quota_us} {period_us}"}
    # The run's temporary directory has a unique name.
    group = parent / Path.cwd().name
    group.mkdir()
    members = group / "cgroup.procs"
    try:
        for name, value in settings.items():
            (group / name).write_text(str(value))
        gateway.prefix = ["sh", "-c", 'echo $$ > "$0"; exec "$@"', str(members)]
        with contextlib.suppress(ProcessLookupError):
            members.write_text(str(gateway.process.pid))
        yield
        statistics = dict(map(str.split, (group / "cpu.stat").read_text().splitlines()))
        overload.throttled_s = int(statistics["nr_throttled"]) * period_us / 1e6
    finally:
        gateway.prefix = []
        for pid in members.read_text().split():
            with contextlib.suppress(ProcessLookupError):
                (parent / "cgroup.procs").write_text(pid)
        group.rmdir()


async def count_overload_packets(gateway: Daemon, overload: Overload) -> None:
    """Adds up the gateway's own counter, across its restarts, until the task is cancelled."""
    previous_count = None
    while True:
        if status := await asyncio.to_thread(gateway.get_status):
            count = status["transport"]["overload_packet_count"]
            if previous_count is not None:
                overload.packet_count += max(0, count - previous_count)
            previous_count = count
        await asyncio.sleep(2)
