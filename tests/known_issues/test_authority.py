"""Open bugs and regression checks of a restored authority."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("authority.check_used_token_after_restore"),
    create_check("authority.check_used_token_after_snapshot", "only the directory records a token's use", strict=True),
    create_check("authority.check_assigned_network_after_restore", "only the directory records a network's owner", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_authority(command: list[str]) -> None:
    run_entry(command)
