"""Regression checks of forwards that share a connection."""

import pytest
from entries import create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("sharing.check_request_beside_many_transfers"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_sharing(command: list[str]) -> None:
    run_entry(command)
