"""Runs one function of `checks/` as root, in private network, PID and mount namespaces.

Usage: run_check.py MODULE.FUNCTION [--control]

Exits with 0 if its assertions hold, 11 if one fails, and another code if the set-up fails.
`--control` leaves the trigger out, and so shows that the check can pass.
"""

import importlib
import os
import resource
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from exit_codes import KNOWN_FAILURE_CODE

TIMEOUT_S = 280


def run_in_namespaces():
    command = f"timeout --signal KILL {TIMEOUT_S} unshare --net --pid --mount --fork --kill-child --mount-proc".split()
    command += [
        sys.executable,
        "-u",
        Path(__file__).resolve(),
        *sys.argv[1:],
        "--inner",
    ]
    with tempfile.TemporaryDirectory(prefix="trenza-") as directory:
        return subprocess.call(command, cwd=directory)


def run_function(name):
    module_name, function_name = name.split(".")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # The table of UDP ports and faketime's semaphores must not be shared with other tests.
    subprocess.run(["mount", "-t", "tmpfs", "shm", "/dev/shm"], check=True)
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    function = getattr(importlib.import_module(f"checks.{module_name}"), function_name)
    try:
        function(has_trigger="--control" not in sys.argv)
    except AssertionError as error:
        print(error)
        return KNOWN_FAILURE_CODE
    return 0


if "--inner" not in sys.argv:
    os.environ["TRENZA"] = os.path.abspath(
        os.environ.get("TRENZA", "target/debug/trenza")
    )
    os.environ["PATH"] += ":/usr/sbin"
    sys.exit(run_in_namespaces())
exit_code = 2
try:
    exit_code = run_function(sys.argv[1])
finally:
    if exit_code == 2:
        for log_path in sorted(Path().glob("*.log")):
            print(f"--- {log_path}\n{log_path.read_text()[-2000:]}")
        traceback.print_exc()
    # The end of PID 1 ends every process of the namespace.
    os._exit(exit_code)
