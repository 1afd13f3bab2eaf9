"""Open bugs and regression checks of identities and resets."""

import pytest
from entries import create_check, create_regression, run_entry

# fmt: off
ENTRIES = [
    create_check("credentials.check_expired_gateway_with_unset_clock", "the gateway's stated time is trusted", strict=True),
    create_check("credentials.check_vehicle_clock_past_gateway_expiry", "it looks like a real expiry", strict=True),
    create_check("credentials.check_list_dated_past_gateway_expiry", "it looks like a real expiry", strict=True),
    create_regression("credentials.check_dial_to_address_from_vehicle"),
    create_check("credentials.check_shared_certificate_without_coverage", "the silent process is taken for dead", strict=True),
    create_regression("resets.check_new_node_id_in_copied_directory"),
    create_regression("resets.check_feed_at_cut_during_outage"),
    create_regression("resets.check_feed_at_outage_during_cut"),
    create_check("resets.check_feed_with_late_gateway_after_outage", "the verdict waits only 2 s for a gateway", strict=True),
    create_check("resets.check_crash_without_return", "the silence is taken for an outage", strict=True),
]
# fmt: on


@pytest.mark.parametrize("command", ENTRIES)
def test_identity(command):
    run_entry(command)
