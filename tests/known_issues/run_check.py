"""Runs one function of `checks/` as root, in private network, PID and mount namespaces.

Usage: run_check.py MODULE.FUNCTION [--control]

Exits with 0 if its assertions hold, 11 if one fails, and another code if the set-up fails.
`--control` leaves the trigger out, and so shows that the check can pass.
"""

import importlib
import sys

from isolation import run_isolated

TIMEOUT_S = 280


def run_check() -> None:
    module_name, function_name = sys.argv[1].split(".")
    function = getattr(importlib.import_module(f"checks.{module_name}"), function_name)
    function(has_trigger="--control" not in sys.argv)


run_isolated(run_check, TIMEOUT_S)
