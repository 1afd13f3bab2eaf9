"""Creates and runs the entries of the test modules. Each asserts the right behaviour; those of open bugs are expected to fail.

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


def create_regression(function, marks=()):
    """A check that must pass."""
    return pytest.param(
        ["run_check.py", function],
        id=function.partition(".check_")[2],
        marks=[NEEDS_ROOT, *marks],
    )


def create_lab_run(name, arguments, reason, strict=False, marks=()):
    """A simulation is deterministic, and so `strict`. It fails for as long as one of its seeds does."""
    return create_entry(name, f"run_lab.py {arguments}", reason, strict, marks)


def create_lab_regression(name, arguments, marks=()):
    """A run in which every promise must hold."""
    return pytest.param(["run_lab.py", *arguments.split()], id=name, marks=marks)


def run_entry(command):
    script, *arguments = command
    result = subprocess.run(
        [sys.executable, DIRECTORY / script, *arguments],
        cwd=DIRECTORY.parents[1],
        stdin=subprocess.DEVNULL,
        check=False,
    )
    if result.returncode == NO_RESULT_CODE:
        pytest.skip(f"{command} has no valid result")
    if result.returncode not in (0, KNOWN_FAILURE_CODE):
        raise RuntimeError(
            f"the set-up of {command} failed with exit code {result.returncode}"
        )
    assert result.returncode == 0
