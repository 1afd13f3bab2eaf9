"""Open bugs and regression checks of the messages of closed clients."""

import pytest
from entries import create_check, run_entry

# fmt: off
ENTRIES = [
    create_check("messages.check_messages_at_gateway_crash_beside_a_feed", "another connection's answer releases them into the dead one"),
    create_check("messages.check_large_message_at_gateway_stop", "the client's FIN is hidden behind its backlog"),
    create_check("messages.check_large_message_at_connector_stop", "the client's FIN is hidden behind its backlog"),
    create_check("messages.check_unsent_messages_at_gateway_stop", "the record lacks the streams whose requests have not arrived"),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_messages(command: list[str]) -> None:
    run_entry(command)
