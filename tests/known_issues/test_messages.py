"""Open bugs and regression checks of the messages of closed clients."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_regression("messages.check_messages_at_gateway_crash_beside_a_feed"),
    create_regression("messages.check_first_messages_after_unseen_gateway_crash"),
    create_regression("messages.check_first_messages_after_unseen_site_crash"),
    create_regression("messages.check_messages_at_crash_during_agent_pause"),
    create_regression("messages.check_messages_after_crash_of_both_gateways_in_outage"),
    create_regression("messages.check_large_message_at_gateway_stop"),
    create_regression("messages.check_large_message_at_connector_stop"),
    create_regression("messages.check_unsent_messages_at_gateway_stop"),
    create_regression("messages.check_acknowledged_message_at_gateway_stop"),
    create_regression("messages.check_acknowledged_message_at_close_of_gateway"),
    create_regression("messages.check_message_at_stop_of_third_gateway"),
    create_regression("messages.check_message_for_unreachable_gateway"),
    create_regression("messages.check_message_at_crash_of_whole_backend"),
    create_regression("messages.check_new_messages_beside_refused_ones"),
    create_regression("messages.check_order_of_refused_messages"),
    create_regression("messages.check_descriptors_of_refused_messages"),
    create_check("messages.check_order_of_first_messages_of_an_outage", "they leave without a ticket"),
    create_regression("messages.check_direct_alarms_at_failover_after_past_outage"),
    create_regression("messages.check_direct_alarms_at_return_of_satellite"),
    create_check("messages.check_feed_at_replacement_of_whole_backend", "no gateway knows that the connector has ended", strict=True),
    create_check("messages.check_message_at_replacement_of_whole_backend", "no gateway knows that the connector has ended", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_messages(command: list[str]) -> None:
    run_entry(command)
