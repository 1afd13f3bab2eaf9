"""Open bugs and regression checks of forwards that share a connection."""

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("sharing.check_request_beside_many_transfers", "streams take turns, and not forwards", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_sharing(command: list[str]) -> None:
    run_entry(command)
