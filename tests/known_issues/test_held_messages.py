"""Open bugs of requests that wait in an agent."""

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("held_messages.check_held_message_at_agent_crash", "messages are not kept on disk", strict=True),
    create_check("held_messages.check_held_message_at_agent_stop", "messages are not kept on disk", strict=True),
    create_check("held_messages.check_retry_from_same_port_during_agent_pause", "the abort looks like a close", strict=True),
    create_check("held_messages.check_short_message_behind_long_ones", "a forward sends its messages in their order", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_held_messages(command: list[str]) -> None:
    run_entry(command)
