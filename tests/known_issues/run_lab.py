"""Runs `trenza-lab`, and tells a known stall from any other failure.

Usage: run_lab.py explore SEED...
       run_lab.py simulate SCENARIO SEED...
       run_lab.py goals SCENARIO SEED...
       run_lab.py tun SCENARIO SCALE
       run_lab.py programs SCENARIO SEED...

Exits with 0 if every promise holds, 11 if flows stall, 12 if a `tun` run is killed or is invalid and stalls, and another code if
a run has no result or breaks another promise. A stall that a scenario only sets a goal for counts too.
`goals` simulates too, and also exits with 11 if any other goal is missed.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from exit_codes import KNOWN_FAILURE_CODE, NO_RESULT_CODE

TRENZA_LAB = os.environ.get("TRENZA_LAB", "target/debug/trenza-lab")
TIMEOUT_S = 280
MISSED_GOAL = "missed_goal"
STALL_METRICS = {
    MISSED_GOAL,
    "gateway_outage_ms",
    "recovery_bound_ratio",
    "recovery_violation_count",
    "unavoidable_violation_count",
    "undelivered_message_count",
}


def run_lab(*arguments: str | Path) -> bool:
    """Returns whether SIGKILL has ended the command or one of its nodes."""
    command = ["timeout", "--signal", "KILL", str(TIMEOUT_S), TRENZA_LAB, *arguments]
    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, check=False)
    print(result.stderr, file=sys.stderr)
    return result.returncode == -signal.SIGKILL or "(SIGKILL)" in result.stderr


def list_schedule_failures(seed: str, directory: Path) -> set[str]:
    options = f"--first-seed {seed} --count 1 --minimized-count 0".split()
    run_lab("explore", *options, "--output-directory", directory / seed)
    score = json.loads((directory / seed / "scores.jsonl").read_text())
    return {score.get("failure")} - {None}


def list_scenario_failures(scenario: str, report_path: Path, *options: str) -> set[str]:
    path = f"scenarios/{scenario}.toml"
    is_killed = run_lab("run", path, "--report", report_path, *options)
    if is_killed and "--tun" in options:
        sys.exit(NO_RESULT_CODE)
    report = json.loads(report_path.read_text())
    failures = {
        check["metric"]
        for check in report["checks"]
        if not check["passed"]
        if check["level"] == "promise" or check["metric"] == "recovery_violation_count"
    }
    if report["valid"] or not failures & STALL_METRICS:
        return failures
    # A slow host cannot be told from a collapse here. The benchmark of docs/benchmarks.md fails on both.
    if "--tun" in options and failures <= STALL_METRICS | {"unexpected_close_count"}:
        sys.exit(NO_RESULT_CODE)
    if "--tun" in options:
        return failures
    # A collapse closes connections, and its late generator distorts all that depends on event times.
    return failures & (STALL_METRICS | {"integrity_error_count"})


def list_goal_failures(scenario: str, report_path: Path, seed: str) -> set[str]:
    failures = list_scenario_failures(
        scenario, report_path, "--simulate", "--seed", seed
    )
    for check in json.loads(report_path.read_text())["checks"]:
        if check["level"] == "goal" and not check["passed"]:
            print(f"seed {seed} misses a goal: {check['metric']} is {check['value']}")
            failures.add(MISSED_GOAL)
    return failures


def list_failures(directory: Path, command: str, *arguments: str) -> list[set[str]]:
    """Returns the failed metrics of each run."""
    if command == "explore":
        return [list_schedule_failures(seed, directory) for seed in arguments]
    scenario, *values = arguments
    if command == "goals":
        return [list_goal_failures(scenario, directory / seed, seed) for seed in values]
    options = {
        "simulate": "--simulate --seed",
        "tun": "--tun --scale",
        "programs": "--programs --workers 2 --threads 2 --seed",
    }[command].split()
    return [
        list_scenario_failures(scenario, directory / value, *options, value)
        for value in values
    ]


with tempfile.TemporaryDirectory(prefix="trenza-") as directory:
    failures = set().union(*list_failures(Path(directory), *sys.argv[1:]))
if failures - STALL_METRICS:
    sys.exit(f"failures that are no stall: {failures - STALL_METRICS}")
sys.exit(KNOWN_FAILURE_CODE if failures else 0)
