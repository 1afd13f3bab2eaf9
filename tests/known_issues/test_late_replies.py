"""The limit of the ownership of UDP source ports."""

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("late_replies.check_udp_reply_after_an_hour", "the port has passed to another vehicle", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_late_replies(command: list[str]) -> None:
    run_entry(command)
