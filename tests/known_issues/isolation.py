"""Runs the calling script again as root, in private network, PID and mount namespaces and a temporary directory."""

import os
import resource
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from exit_codes import KNOWN_FAILURE_CODE

# It is set only within the namespaces, to the directory in which the user has started the script.
INNER_VARIABLE = "TRENZA_TEST_START_DIRECTORY"


def run_in_namespaces(timeout_s: float) -> int:
    command = f"timeout --signal KILL {timeout_s} unshare --net --pid --mount --fork --kill-child --mount-proc".split()
    command += [sys.executable, "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    environment = os.environ | {
        INNER_VARIABLE: os.getcwd(),
        "TRENZA": os.path.abspath(os.environ.get("TRENZA", "target/debug/trenza")),
        "PATH": f"{os.environ['PATH']}:/usr/sbin",
    }
    with tempfile.TemporaryDirectory(prefix="trenza-") as directory:
        return subprocess.call(command, cwd=directory, env=environment)


def open_output_directory(argument: str) -> Path:
    """Creates a directory that the user has named. The result stays valid when `run_isolated` hides /dev/shm."""
    path = Path(os.environ.get(INNER_VARIABLE, ""), argument)
    path.mkdir(parents=True, exist_ok=True)
    return Path(f"/proc/self/fd/{os.open(path, os.O_PATH)}")


def run_function(function: Callable[[], None]) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # The table of UDP ports and faketime's semaphores must not be shared with other tests.
    subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    try:
        function()
    except AssertionError as error:
        print(error)
        return KNOWN_FAILURE_CODE
    return 0


def run_isolated(function: Callable[[], None], timeout_s: float) -> NoReturn:
    """Exits with 0 if `function` returns, 11 if an assertion fails, and another code otherwise.

    Only `function` may import `testbed`, which needs the environment of the namespaces.
    """
    if INNER_VARIABLE not in os.environ:
        sys.exit(run_in_namespaces(timeout_s))
    exit_code = 2
    try:
        exit_code = run_function(function)
    finally:
        if exit_code == 2:
            for log_path in sorted(Path().glob("*.log")):
                print(f"--- {log_path}\n{log_path.read_text()[-2000:]}")
            traceback.print_exc()
        # The end of PID 1 ends every process of the namespace.
        os._exit(exit_code)
