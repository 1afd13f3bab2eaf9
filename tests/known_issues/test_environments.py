"""Regression checks of hosts that lack something optional."""

import pytest
from entries import create_regression, run_entry

ENTRIES = [
    create_regression("environments.check_read_only_state"),
    create_regression("environments.check_first_start_on_read_only_disk"),
    create_regression("environments.check_first_start_on_full_disk"),
    create_regression("environments.check_absent_system_calls"),
    create_regression("environments.check_failover_and_upload"),
]


@pytest.mark.parametrize("command", ENTRIES)
def test_environments(command):
    run_entry(command)
