"""Runs `trenza-lab run`, and limits its gateways to a multiple of the CPU time that they have used so far.

    sudo python3 scripts/run_with_cpu_limit.py 1.25 target/release/trenza-lab run scenarios/nat_reboot.toml --tun

The exit code is the lab's: 0 only if the run is valid and every promise held.
"""

import argparse
import contextlib
import os
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

CGROUP_ROOT = Path("/sys/fs/cgroup")
# A throttled gateway stops for the rest of a period, so the default of 100 ms would add pauses of tens of ms.
QUOTA_PERIOD_US = 10_000
# A gateway's workers have used this much CPU time only once vehicles connect.
START_CPU_TIME_S = 0.05


def list_descendants(root_pid: int) -> list[int]:
    children: defaultdict[int, list[int]] = defaultdict(list)
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            parent_pid = int(path.read_text().rpartition(")")[2].split()[1])
            children[parent_pid].append(int(path.parent.name))
    descendants = children[root_pid]
    for pid in descendants:
        descendants += children[pid]
    return descendants


def is_gateway(pid: int) -> bool:
    """Whether the process is a node of the lab, or `trenza gateway`."""
    with contextlib.suppress(OSError, IndexError):
        command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        return command[1] in ("node", "gateway")
    return False


def list_threads(pid: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{pid}/task")]


def read_cpu_time_s(pid: int) -> float:
    """The CPU time of all threads but the first, which only sets the process up."""
    total_ns = 0
    for thread in set(list_threads(pid)) - {pid}:
        with contextlib.suppress(OSError):
            statistics = Path(f"/proc/{pid}/task/{thread}/schedstat").read_text()
            total_ns += int(statistics.split()[0])
    return total_ns / 1e9


def wait_for_vehicles(lab: subprocess.Popen[bytes]) -> None:
    while lab.poll() is None:
        gateways = filter(is_gateway, list_descendants(lab.pid))
        if any(read_cpu_time_s(pid) > START_CPU_TIME_S for pid in gateways):
            return
        time.sleep(0.05)
    sys.exit(lab.returncode or "the lab has ended before any vehicle connected")


def measure_core_counts(pids: list[int], duration_s: float) -> list[float]:
    start_times_s = [read_cpu_time_s(pid) for pid in pids]
    time.sleep(duration_s)
    return [
        (read_cpu_time_s(pid) - start_s) / duration_s
        for pid, start_s in zip(pids, start_times_s, strict=True)
    ]


@contextlib.contextmanager
def apply_quota(pid: int, core_count: float) -> Iterator[None]:
    """Moves the process to a new control group, which is removed once the process has ended."""
    quota_us = round(core_count * QUOTA_PERIOD_US)
    if (CGROUP_ROOT / "cpu/cpu.cfs_quota_us").exists():
        parent = CGROUP_ROOT / "cpu"
        settings = {"cpu.cfs_period_us": QUOTA_PERIOD_US, "cpu.cfs_quota_us": quota_us}
        settings_text = {name: str(value) for name, value in settings.items()}
    else:
        parent = CGROUP_ROOT
        settings_text = {"cpu.max": f"{quota_us} {QUOTA_PERIOD_US}"}
    group = parent / f"trenza-gateway-{pid}"
    group.mkdir()
    try:
        for name, text in (settings_text | {"cgroup.procs": str(pid)}).items():
            (group / name).write_text(text)
        yield
    finally:
        group.rmdir()


def pin_gateways(lab_pid: int, gateways: list[int], core_count: int) -> None:
    """Gives the gateways `core_count` cores, and the lab's other processes the rest."""
    cores = sorted(os.sched_getaffinity(0))
    for pid in [lab_pid, *list_descendants(lab_pid)]:
        allowed = cores[:core_count] if pid in gateways else cores[core_count:]
        for thread in list_threads(pid):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(thread, allowed)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "--window-s",
        type=float,
        nargs=2,
        default=[30, 38],
        metavar=("START", "END"),
        help="when the steady CPU time is measured; the limit starts at END (default: 30 38)",
    )
    parser.add_argument(
        "--pin",
        action="store_true",
        help="share whole cores among the gateways, instead of a quota for each",
    )
    parser.add_argument("factor", type=float, help="limit divided by steady CPU time")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    start_s, end_s = arguments.window_s
    with contextlib.ExitStack() as quotas, subprocess.Popen(arguments.command) as lab:
        wait_for_vehicles(lab)
        time.sleep(start_s)
        gateways = list(filter(is_gateway, list_descendants(lab.pid)))
        steady_counts = measure_core_counts(gateways, end_s - start_s)
        steady_total = sum(steady_counts)
        limit = arguments.factor * steady_total
        if arguments.pin:
            limit = round(limit)
            pin_gateways(lab.pid, gateways, limit)
        else:
            for pid, count in zip(gateways, steady_counts, strict=True):
                quotas.enter_context(apply_quota(pid, arguments.factor * count))
        exit_code = lab.wait()
    print(
        f"gateways: {steady_total:.2f} cores in steady state, "
        f"limited to {limit:.2f} ({limit / steady_total:.2f} times)"
    )
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
