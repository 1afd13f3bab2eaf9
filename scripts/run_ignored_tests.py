"""Runs the Rust tests that have `#[ignore = "REASON"]`.

Invariant: every ignored test runs in exactly one lane, unless its reason names a prerequisite that
this machine lacks. Names select nothing, so neither a rename nor a new module drops a test.
"""

import argparse
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path


@cache
def can_create_namespaces() -> bool:
    command = ["unshare", "--net", "--mount", "true"]
    result = subprocess.run(command, stderr=subprocess.DEVNULL, check=False)
    return result.returncode == 0


def parse_count(match: re.Match[str]) -> int:
    return int(match[1].replace(",", ""))


# A pattern in a reason, and whether this run meets the prerequisite.
PREREQUISITES: dict[str, Callable[[re.Match[str]], bool]] = {
    # These need an idle machine, and the manual gives their commands.
    r"^a (measurement|benchmark)\b": lambda _: False,
    r"^tests/known_issues runs it": lambda _: False,
    r"\broot\b": lambda _: can_create_namespaces(),
    r"\bloop device": lambda _: (
        os.geteuid() == 0 and os.access("/dev/loop-control", os.W_OK)
    ),
    r"\bbtrfs\b": lambda _: "btrfs" in Path("/proc/filesystems").read_text().split(),
    r"\bSeaweedFS\b": lambda _: shutil.which("weed") is not None,
    r"(\d+) cores": lambda match: len(os.sched_getaffinity(0)) >= parse_count(match),
    r"(\d[\d,]*) file descriptors": lambda match: (
        resource.getrlimit(resource.RLIMIT_NOFILE)[1] >= parse_count(match)
    ),
    r"(\d[\d,]*) GB of disk": lambda match: (
        shutil.disk_usage(tempfile.gettempdir()).free >= parse_count(match) * 10**9
    ),
}


def select_lane(reason: str) -> str:
    return "slow" if re.search(r"\btakes\b", reason) else "regular"


def has_prerequisites(reason: str) -> bool:
    return all(
        is_met(match)
        for pattern, is_met in PREREQUISITES.items()
        if (match := re.search(pattern, reason))
    )


@dataclass(frozen=True)
class Executable:
    path: str
    package_directory: Path

    def read_output(self, *arguments: str) -> str:
        command = [self.path, *arguments]
        return subprocess.check_output(command, cwd=self.package_directory, text=True)

    def list_ignored_tests(self) -> dict[str, str]:
        """Returns the reason of each ignored test, by name."""
        lines = self.read_output("--list", "--ignored", "--format=terse").splitlines()
        names = [line.removesuffix(": test") for line in lines]
        if not names:
            return {}
        # Stable libtest prints a reason only when it skips the test.
        output = self.read_output("--format=pretty", "--color=never", "--exact", *names)
        pattern = r"^test (\S+) .*?\.\.\. ignored(?:, (.*))?$"
        reasons = dict(re.findall(pattern, output, re.MULTILINE))
        return {name: reasons[name] for name in names}

    def run_tests(self, names: list[str], *options: str) -> bool:
        print(f"Running {len(names)} ignored tests of {self.path}", flush=True)
        command = [self.path, *options, "--ignored", "--exact", *names]
        result = subprocess.run(command, cwd=self.package_directory, check=False)
        return result.returncode == 0


def build_executables(cargo_options: list[str]) -> list[Executable]:
    command = ["cargo", "test", *cargo_options, "--no-run", "--quiet"]
    command.append("--message-format=json-render-diagnostics")
    messages = map(json.loads, subprocess.check_output(command).splitlines())
    return [
        Executable(message["executable"], Path(message["manifest_path"]).parent)
        for message in messages
        if message.get("executable") and message["profile"]["test"]
    ]


def run_lane(executables: list[Executable], lane: str) -> bool:
    selection: dict[Executable, list[str]] = {}
    skipped_counts: Counter[str] = Counter()
    for executable in executables:
        for name, reason in executable.list_ignored_tests().items():
            if select_lane(reason) != lane:
                continue
            if has_prerequisites(reason):
                selection.setdefault(executable, []).append(name)
            else:
                skipped_counts[reason] += 1
    for reason, count in sorted(skipped_counts.items()):
        print(f"Skipped {count}: {reason}")

    def run_executable(executable: Executable) -> bool:
        names = selection[executable]
        options = [f"--test-threads={len(names)}"] if lane == "slow" else []
        return executable.run_tests(names, *options)

    # The slow lane lasts only as long as its longest test.
    worker_count = max(len(selection), 1) if lane == "slow" else 1
    with ThreadPoolExecutor(worker_count) as executor:
        results = list(executor.map(run_executable, selection))
    return all(results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("lane", choices=["regular", "slow"])
    parser.add_argument("cargo_options", nargs=argparse.REMAINDER)
    arguments = parser.parse_args()
    executables = build_executables(arguments.cargo_options)
    return 0 if run_lane(executables, arguments.lane) else 1


if __name__ == "__main__":
    sys.exit(main())
